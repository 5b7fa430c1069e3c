#!/usr/bin/env python3
"""Changes a cluster's aggregators while they fail, and checks that no fault is lost, no answer changes and nothing stalls.

Each machine has its own copy of its folder, so it never sees what a later command writes into the operator's.
"""
from __future__ import annotations

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig import BINARY, PORT, Client, Cluster, HarnessError, Node, alerting, each, main, spawn, until


class Sites(Cluster):
    """Fed collectors, some lines down in every window, and a reader at each voter.

    One of each committee hides every fault, so that a single lost report loses one.
    """

    def home(self, who: Node) -> Path:
        own = self.dir / "machines" / str(who)
        if not own.exists():
            shutil.copytree(super().home(who), own)
        return own

    def say(self, *words: object) -> None:
        print(f"{self.now_window() % 10000:4}", *words, flush=True)

    @staticmethod
    def down(line: str, window: int) -> bool:
        return line[-1] == "7" and (window + int(line[1:]) // 10) % 2 == 0

    def begin(self) -> None:
        self.fed: dict[tuple[int, str], int] = defaultdict(int)
        self.answers: dict[str, set[str]] = defaultdict(set)
        self.read_at: dict[int, float] = {}
        self.unused = len(self.aggregators)
        self.boot()
        self.hiders = [members[0] for members in self.committees()]
        for name in self.names:
            self.start(name)
            if name in self.hiders:
                spawn(self.keep_feeding, name, lambda *_: "up=1")
            else:
                spawn(self.keep_feeding, name, lambda line, window: f"up={int(not self.down(line, window))}", self.note_fed)
        until("no blind line", lambda: self.ask("windows/latest")["blind_lines"] == 0, 60 + 25 * self.window)
        self.first, self.majority = self.now_window() + 2, len(self.committees()[0]) // 2 + 1
        for i in self.voters:
            spawn(self.follow, i)
        time.sleep(3 * self.window)

    def note_fed(self, _: str, window: int, lines: list[str]) -> None:
        for line in lines:
            self.fed[window, line] += 1

    def follow(self, node: int) -> None:
        client, window = Client(self, "reader"), self.first
        while not self.over:
            answer = client.call(node, f"windows/{window}/set?wait=1s")
            if answer.code == 200:
                self.answers[f"{window}/set"].add(answer.text)
                self.read_at.setdefault(window, answer.ended)
            if answer.code in (200, 410):
                window += 1
            elif answer.code != 404:
                time.sleep(0.5)

    def address(self, i: int, site: int | None = None) -> str:
        return f"{self.host(i)}:{PORT}@site{i % 3 if site is None else site}"

    def command(self, *args: object) -> subprocess.Popen[str]:
        self.say("$", *args)
        return subprocess.Popen([BINARY, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                                env=os.environ | {"QUORVET_DIR": str(self.fleet)})

    def finish(self, command: subprocess.Popen[str], seconds: float = 60) -> bool:
        try:
            said = command.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            command.kill()
            said = "TIMED OUT " + command.communicate()[0]
        self.say("  exit", command.returncode, said.strip()[:2500].replace("\n", "\n       "))
        return command.returncode == 0

    def do(self, *args: object) -> bool:
        return self.finish(self.command(*args))

    def insist(self, *args: object, meanwhile: Callable[[subprocess.Popen[str]], None] = lambda _: None) -> None:
        command = self.command("admin", *args)
        trouble = spawn(meanwhile, command)
        done = self.finish(command)
        trouble.join()
        if not done:
            until(f"{args} to succeed", lambda: self.do("admin", *args), 40, 3)

    def install(self, merger: bool) -> int:
        """Starts the next aggregator as soon as a command has written its folder."""
        i, self.unused = self.unused, self.unused + 1
        self.space(i)

        def start() -> None:
            until("its folder", (Cluster.home(self, i) / "cert.pem").exists, 200, 0.05)
            time.sleep(0.5)
            self.start(i)
            (self.mergers if merger else self.voters).append(i)
            self.aggregators.append(i)
            if not merger:
                self.follow(i)
        spawn(start)
        return i

    def forget(self, i: int) -> None:
        for group in (self.aggregators, self.voters, self.mergers):
            if i in group:
                group.remove(i)

    def replace(self, old: int) -> int:
        new = self.install(old in self.mergers)
        self.insist("replace-aggregator", old, self.address(new))
        self.forget(old)
        self.kill(old)
        return new

    def rows(self) -> dict[int, Any]:
        return {row["index"]: row for row in self.ask("status")["aggregators"]}

    def addendum(self, window: int) -> Any:
        answer = self.operator.call(self.voters[0], f"windows/{window}/late/addendum")
        return answer.json if answer.code == 200 else {"alerts": []}

    def judge(self, patience: float = 90) -> bool:
        """Says whether a promise was broken."""
        last, found = self.now_window(), defaultdict(list)
        end = time.time() + patience
        for w in range(self.first, last + 1):
            if self.operator.call(self.voters[0], f"windows/{w}/late").code == 410:
                found["NOTE gone"].append(str(w % 10000))
                continue
            try:
                late = self.ask(f"windows/{w}/late", seconds=max(0.1, end - time.time()))
            except HarnessError:
                late = self.ask(f"windows/{w}/late/so-far")
                found["NOTE still open"].append(str(w % 10000))
            record, blind = self.ask(f"windows/{w}"), self.ask(f"windows/{w}/blind")
            alerts = alerting(record) | alerting(late)
            due = {line for (v, line), count in list(self.fed.items()) if v == w and count >= self.majority and self.down(line, w)}
            if due - alerts and (added := alerting(self.addendum(w))):
                found["NOTE only the addendum has faults"].append(str(w % 10000))
                alerts |= added
            if lost := due - alerts:
                how = "blind" if blind["all"] or lost <= set(blind["lines"]) else "HEALTHY"
                found[f"BROKEN clear faults are lost ({how}, complete={late.get('complete')})"].append(f"{w % 10000}:{len(lost)}/{len(due)}")
            if any(not self.down(line, w) for line in alerts):
                found["NOTE a line that is up alerts"].append(str(w % 10000))
            if len(self.answers[f"{w}/set"]) > 1:
                found["BROKEN two answers"].append(str(w % 10000))
            if record["latency_ms"] > 1500:
                found["NOTE slow"].append(f"{w % 10000}:{record['latency_ms'] / 1000:.1f}")
            if due - alerting(record):
                found["NOTE the set lacks faults"].append(str(w % 10000))
        if not self.do("verify"):
            found["BROKEN verify"].append("")
        for who, process in self.procs.items():
            if process.poll() is not None:
                found["BROKEN a process died"].append(f"{who}:{process.returncode}")
        for what, where in sorted(found.items()):
            self.say(what, len(where), *where)
        self.say(last + 1 - self.first, "windows")
        return any(what.startswith("BROKEN") for what in found)


class Changes:
    def __init__(self, cluster: Sites, seed: int, troubles: list[str]) -> None:
        self.c, self.pick, self.troubles = cluster, random.Random(seed), troubles
        self.copies: dict[int, Path] = {}

    def trouble(self, command: subprocess.Popen[str]) -> None:
        c, pick = self.c, self.pick
        (group, how), leader = pick.choice(self.troubles).split(":"), c.ask("status").get("leader")
        time.sleep(pick.choice([0.02, 0.05, 0.08, 0.12, 0.2, 0.5, 1, 1.5]))
        if group == "command":
            c.say("trouble", group, how)
            command.send_signal(signal.SIGKILL if how == "kill" else signal.SIGINT)
            return
        site, seconds = pick.randrange(3), pick.choice([0.2, 2, 6, 13, 20])
        groups = {"leader": [leader], "site": [i for i in c.aggregators if i % 3 == site], "mergers": c.mergers,
                  "voters": c.voters, "all": c.aggregators, "newest": c.aggregators[-1:], "none": []}
        nodes = [i for i in groups[group] if i in c.procs]
        neighbours: list[Node] = [*range((site + 1) % 3, c.unused, 3), *(members[site] for members in c.committees())]
        c.say("trouble", group, how, nodes, seconds)
        steps: dict[str, tuple[Callable[[Any], None], Callable[[Any], None]]] = {
            "kill": (c.kill, c.start), "wipe": (c.kill, c.start), "pause": (c.pause, c.resume),
            "unplug": (lambda i: c.plug(i, False), lambda i: c.plug(i, True)),
            "cut": (lambda i: c.cut(i, set(range(c.unused)) - set(nodes)), lambda i: c.cut(i, [])),
            "part": (lambda i: c.cut(i, neighbours), lambda i: c.cut(i, [])), "rollback": (c.kill, c.start)}
        each(steps[how][0], nodes)
        time.sleep(seconds)
        for i in nodes:
            if how in ("wipe", "rollback"):
                c.replace_disk(i, self.copies.pop(i, None) if how == "rollback" else None)
            steps[how][1](i)
        if how in ("wipe", "rollback"):  # The next trouble must not take a second disk before this one has caught up.
            c.await_voters()
        c.say("healed")

    def change(self) -> None:
        c, pick = self.c, self.pick
        for i in set(c.voters) - self.copies.keys():
            c.pause(i)
            self.copies[i] = c.copy_disk(i)
            c.resume(i)
        merger = pick.random() < 0.5
        group, least, most = (c.mergers, 0, 8) if merger else (c.voters, 3, 5)
        what = pick.choice(["add"] * (len(group) < most) + ["remove"] * (len(group) > least) + ["replace"] * bool(group))
        old = None if what == "add" else pick.choice(group)
        if what == "remove":
            c.insist("remove-aggregator", old, meanwhile=self.trouble)
        else:
            new = c.install(merger)
            if what == "replace":
                c.insist("replace-aggregator", old, c.address(new), meanwhile=self.trouble)
            else:
                c.insist("add-merger" if merger else "add-aggregator", c.address(new), meanwhile=self.trouble)
                if not merger:
                    c.insist("promote", new, meanwhile=self.trouble)
            until("its start", lambda: new in c.aggregators)
        if old is not None:
            c.forget(old)
            if pick.random() < 0.7:
                c.plug(old, pick.random() < 0.5)
                c.kill(old)
        c.await_voters(45)
        listed = json.loads((c.fleet / "cluster.json").read_text())["aggregators"]
        for rows in (listed, c.ask("status")["aggregators"]):
            if {a["index"]: a.get("voter", False) for a in rows} != {i: i in c.voters for i in c.aggregators}:
                raise HarnessError(f"the members are {rows}, and should be {c.voters} and {c.mergers}")


TROUBLES = ("none:kill,command:kill,command:interrupt,leader:kill,leader:pause,leader:unplug,leader:wipe,"
            "leader:rollback,newest:kill,newest:unplug,site:kill,site:unplug,site:cut,site:part,"
            "mergers:kill,mergers:unplug,voters:kill,all:kill")


def run(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", help="a new folder for the logs")
    for flag, default in {"voters": 3, "mergers": 7, "seconds": 300, "seed": 1, "window": 2.0, "troubles": TROUBLES}.items():
        parser.add_argument("--" + flag, type=type(default), default=default, help=f"default: {default}")
    o = parser.parse_args()
    c = Sites(o.voters, o.mergers, 60, 6, 3, o.window, keep=o.out)
    with c:
        c.begin()
        changes, end = Changes(c, o.seed, o.troubles.split(",")), time.time() + o.seconds
        try:
            while time.time() < end:
                changes.change()
                time.sleep(changes.pick.choice([0, 1, 4, 12]))
        except HarnessError as error:
            c.say("BROKEN", error)
            c.do("status")
            c.judge(10)
            return True
        return c.judge()


if __name__ == "__main__":
    main(run)
