"""Those who use the cluster during a run, besides its readers: editors, responders, operators, followers and a pager."""
from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import TYPE_CHECKING

from rig import ALERTMANAGER, BINARY, Answer, Client, each, spawn
from story import UNSURE

if TYPE_CHECKING:
    from load import Load

FOLLOWERS = {"windows": "alerts --follow --json", "late": "alerts --follow --late --json", "events": "events --follow --json"}
FORBIDDEN: list[tuple[str, str, str, object]] = [
    ("reader", "incidents/1/acknowledge", "POST", None), ("responder", "inventory", "PATCH", {"retire": ["L0"]}),
    ("editor", "retention", "POST", {"windows": 1}), ("editor", "backup", "GET", None), ("reader", "committees", "GET", None)]


class People:
    def __init__(self, load: Load) -> None:
        self.load, self.c = load, load.c
        self.leases: dict[str, tuple[str, float]] = {}
        self.leased: dict[str, tuple[str, float]] = {}  # Those that the cluster has confirmed.
        for role in ("responder", "editor"):
            self.make_token(role, role)

    def make_token(self, name: str, role: str) -> None:
        (self.c.fleet / f"{name}.token").write_text(self.c.cli("admin", "token", "a-" + name, "--role", role).stdout)

    def change(self, client: Client, path: str, body: object, method: str = "POST") -> Answer:
        """Sends a change until it has a sure answer."""
        key = os.urandom(8).hex() if path.endswith(("notes", "silences")) else ""
        while True:
            with self.load.between_backups():
                a = client.call(random.choice(self.c.voters), path, body, method, 7, key)
                self.load.note("change", path=path, body=body, code=a.code, began=a.began, answer=a.text)
            if a.code not in UNSURE:
                return a
            time.sleep(0.5)

    def repeat(self, role: str, act: Callable[[Client, random.Random, int], None]) -> None:
        client, pick = Client(self.c, role), random.Random(f"{self.load.o.seed} {role}")
        for count in itertools.takewhile(lambda _: not self.load.stopping, itertools.count(1)):
            time.sleep(4 * pick.random())
            act(client, pick, count)

    def edit(self, client: Client, pick: random.Random, count: int) -> None:
        put, retire = (10 * n + 9 for n in pick.sample(range(self.load.o.lines // 10), 2))
        body = {"put": [self.c.row(put), {"line": "L0", "count": str(count)}], "retire": [f"L{retire}"]}
        self.change(client, "inventory", body, "PATCH")

    def send_leases(self) -> None:
        """Tries every voter at once, so that none that is silent makes an address late."""
        def send(node: int) -> None:
            client = Client(self.c, "editor")
            while not self.load.done:
                time.sleep(0.2 + 0.5 * random.random())
                if news := dict(self.leases.copy().items() - self.leased.copy().items()):
                    puts = [{"line": line, "address": address} | ({"address_since": time.strftime("%FT%TZ", time.gmtime(at))} if line[-1] == "6" else {})
                            for line, (address, at) in news.items()]
                    a = client.call(node, "inventory", {"put": puts}, "PATCH", 2)
                    self.load.note("lease", leases=news, code=a.code, began=a.began)
                    self.leased |= news if a.code == 200 else {}
        each(send, self.c.voters)

    def respond(self, client: Client, pick: random.Random, count: int) -> None:
        live = self.load.read(client, pick.choice(self.c.voters), "incidents?state=live&order=worst&limit=5")
        if (draw := pick.random()) < 0.4:
            body = {"place": {"line": f"L{10 * pick.randrange(5) + 8}"}, "seconds": pick.choice([9, 7200]), "reason": f"silence {count}"}
            if (made := self.change(client, "silences", body)).code == 200:
                time.sleep(3 * pick.random())
                self.change(client, f"silences/{made.json['id']}/lift", None)
        elif live.code == 200 and live.json["items"]:
            path = f"incidents/{pick.choice(live.json['items'])['id']}"
            self.change(client, *((path + "/notes", {"text": f"note {count}."}) if draw < 0.8 else (path + "/acknowledge", None)))

    def operate(self, client: Client, pick: random.Random, count: int) -> None:
        if count % 5:
            self.change(client, "metric-configs", {"text": f"version: 1\nmetrics: {{unused{count}: {{ignore: true}}}}\n"} if count % 5 == 1 else {"text": ""})
        else:
            self.make_token(name := f"leaver{count}", "reader")
            self.change(client, "revocations", {"role": "reader", "name": "a-" + name})
        leavers = range(5, count + 1, 5)
        for name in [f"leaver{n}" for n in (leavers[-1], pick.choice(leavers))] if leavers else []:
            self.try_forbidden(name, "incidents", "GET", None)
        self.try_forbidden(*pick.choice(FORBIDDEN))

    def try_forbidden(self, token: str, path: str, method: str, body: object) -> None:
        code = Client(self.c, token).call(random.choice(self.c.voters), path, body, method).code
        self.load.note("forbidden", token=token, path=path, code=code)

    def follow(self, name: str) -> None:
        start = ["--after", "0"] if name == "events" else ["--window", str(self.load.world.first)]
        process = self.c.run_beside(name, [BINARY, *FOLLOWERS[name].split(), *start, str(self.c.fleet)], subprocess.PIPE)
        for row in process.stdout or []:
            self.load.note("followed", name=name, sha=self.load.stored(row.decode()))
        self.load.note("follower ended", name=name)

    def watch_pager(self) -> None:
        config = self.c.dir / "alertmanager.yml"
        config.write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
        self.c.run_beside("alertmanager", ["prometheus-alertmanager", f"--config.file={config}", "--cluster.listen-address=",
                                           f"--storage.path={self.c.dir}/alertmanager", f"--web.listen-address={ALERTMANAGER}"])
        client, direct = Client(self.c, "reader"), urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while not self.load.done:
            time.sleep(2)
            live = client.call(random.choice(self.c.voters), "incidents?state=live&limit=10000")
            with contextlib.suppress(OSError), direct.open(f"http://{ALERTMANAGER}/api/v2/alerts", timeout=3) as answer:
                self.load.note("pager", alerts=self.load.stored(json.dumps([alert["labels"] for alert in json.load(answer)])),
                               code=live.code, sha=self.load.stored(live.text))

    def start(self) -> Callable[[], None]:
        """Returns what waits for their last changes."""
        spawn(self.watch_pager)
        spawn(self.send_leases)
        for name in FOLLOWERS:
            spawn(self.follow, name)
        acts = {"editor": self.edit, "responder": self.respond, "operator": self.operate}
        threads = [spawn(self.repeat, role, acts[role]) for role in self.load.o.people.split(",") if role in acts]

        def wait() -> None:
            for thread in threads:
                thread.join()
        return wait
