#!/usr/bin/env python3
"""Puts a cluster under load, liars and faults, and writes what its clients send and get to OUT/record.jsonl."""
from __future__ import annotations

import argparse
import contextlib
import hashlib
import json
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import Any

from liar import ANNEX_LIES, LIES, Liar
from people import People
from record import parts
from rig import ALERTMANAGER, BINARY, MODEMS, RELAY_PORT, Answer, Client, Cluster, Node, each, keep_reporting, main, sleep_until, spawn, until
from world import HARMLESS_LOSS_PERCENT, LOSS_PERCENT, World

CHANGERS = 4
LONGEST_START = 10  # Seconds in which a collector must reach its relay.
FAULTS = ("few:kill,few:stop,few:pause,few:cut,few:deaf,few:power,one:wipe,one:rollback,most:kill,most:pause,most:cut,"
          "aggregators:power,all:power,collectors:power,collectors:stop,collectors:pause,collectors:cut,"
          "collectors:wipe,collectors:rollback,collectors:clock,one:clock,liar:quarantine")


class Load:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.c, self.o, self.random = cluster, options, random.Random(options.seed)
        self.out, self.lock = open(cluster.dir / "record.jsonl", "w", buffering=1), threading.Lock()
        self.processes = threading.Lock()  # Two faults must not restart one collector at once.
        self.known: set[object] = set()
        self.roles: dict[str, str] = {}
        self.starting: dict[Node, float] = {}
        self.relays = [f"r{100 + i}" for i in range(options.relays)]
        self.stopping = self.done = False
        self.parts = parts(vars(options))
        self.newest = self.archived = 0
        self.turns, self.honest = threading.Semaphore(CHANGERS), list[list[str]]()
        cluster.aggregator_flags = ["--alertmanager", "http://" + ALERTMANAGER]
        cluster.boot()
        for i, ahead in enumerate(options.clocks):
            cluster.set_clock(i, ahead)
        self.world = World.of(vars(options), cluster.now_window() + 3 + int(12 / cluster.window))
        self.people = People(self)

    # The record

    def note(self, kind: str, **fields: object) -> None:
        with self.lock:
            self.out.write(json.dumps({"kind": kind, "t": time.time(), **fields}) + "\n")

    def stored(self, text: str) -> str:
        sha = hashlib.sha1(text.encode()).hexdigest()
        if sha not in self.known:
            self.note("body", sha=sha, text=text)
            self.known.add(sha)
        return sha

    def read(self, client: Client, node: int, path: str, final: bool = False) -> Answer:
        a = client.call(node, path)
        self.note("read", node=node, path=path, began=a.began, ended=a.ended, code=a.code, sha=self.stored(a.text), final=final)
        return a

    def reported(self, name: str, node: int, body: dict[str, Any], lines: list[str], a: Answer) -> None:
        if (key := (name, body["window"], a.code, node)) not in self.known:
            self.known.add(key)
            self.note("report", who=name, node=node, window=body["window"], lines=self.stored(" ".join(lines)), code=a.code)

    def fed(self, name: str, window: int, lines: list[str]) -> None:
        self.note("fed", who=name, window=window, lines=self.stored(" ".join(lines)))

    def relayed(self, members: list[str], relay: str, window: int, lines: list[str]) -> None:
        """A write that a relay has confirmed counts as one to each of its members that runs, and is not still starting."""
        for name in members:
            if its := [line for line in self.c.lines_of(name) if line in lines]:
                self.note("queued" if self.is_starting(name, relay) else "fed", who=name, window=window, lines=self.stored(" ".join(its)))

    def is_starting(self, name: str, relay: str) -> bool:
        """A collector lists its lines before it dials its relay. It has started once an earlier write found it connected, or its time is up."""
        if time.time() > self.starting.get(name, 0) + LONGEST_START:
            return False
        if self.c.connected(name, relay, RELAY_PORT):
            del self.starting[name]
        return True

    # Collectors and modems

    def content(self, name: str, window: int, lines: list[str]) -> dict[str, Any]:
        off = [line for line in lines if self.world.off("json", line, window)]
        outliers = {line: p for line in lines if line not in off and (p := self.world.p(name, line, window)) < 0.01}
        return {"p": outliers} | ({"off": off} if off else {})

    def start(self, who: Node) -> None:
        self.starting[who] = time.time()
        self.c.start(who, *(["--probe", "icmp"] if self.roles.get(str(who)) == "probed" else []))

    def run_modems(self) -> None:
        rows = [self.c.row(n) for n in range(self.o.lines)]
        rules = ("add table inet m; add set inet m dead { type ipv4_addr; };"
                 "add chain inet m in { type filter hook input priority 0; }; add rule inet m in ip daddr @dead drop;")
        for n, row in enumerate(rows):
            if limit := {1: 2, 11: 2, 2: 5, 12: 5, 7: 5}.get(n % 20):
                rules += f"add rule inet m in ip daddr {row['address']} limit rate over {limit}/second burst 5 packets drop;"
        rules += f"add set inet m lossy {{ type ipv4_addr; }}; add rule inet m in ip daddr @lossy numgen random mod 100 < {LOSS_PERCENT} drop;"
        if self.o.loss:
            rules += f"add rule inet m in numgen random mod 100 < {HARMLESS_LOSS_PERCENT} drop;"
        self.c.inside(MODEMS, f"nft '{rules}'")
        before, ended = "", set[str]()
        while not self.c.over:
            window = int(time.time() / self.c.window) + 1
            sleep_until(window * self.c.window)
            for n, row in enumerate(rows if "leaser" in self.o.people else []):
                if (address := self.world.lease(n, window)[0]) != row["address"]:
                    ended, row["address"] = ended - {address} | {row["address"]}, address
                    self.people.leases[row["line"]] = address, time.time()
            dead = ",".join(sorted(ended) + [row["address"] for row in rows if self.world.down("probed", row["line"], window)])
            lossy = ",".join(row["address"] for row in rows if self.world.lossy("probed", row["line"], window))
            rules = "".join(f"flush set inet m {name}; add element inet m {name} {{ {addresses or '10.88.0.0'} }};"
                            for name, addresses in (("dead", dead), ("lossy", lossy)))
            if rules != before:
                self.c.inside(MODEMS, f"nft '{rules}'")
            before = rules

    # Readers and operators

    def follow(self, node: int) -> None:
        client, window = Client(self.c, "reader"), self.world.first
        while not self.done:
            a = self.read(client, node, f"windows/{window}/set?wait=1s")
            if a.code == 200:
                self.newest, window = max(self.newest, window), window + 1
            elif a.code == 410:
                window = a.json["next"]
            elif a.code != 404:
                time.sleep(0.3)

    def browse(self, node: int) -> None:
        client, pick = Client(self.c, "operator"), random.Random(node)
        while not self.done:
            window = max(self.world.first, self.newest + 1 - int(pick.expovariate(0.15)))
            line = f"L{10 * pick.randrange(self.o.lines // 10) + pick.choice([3, 5, 5, 7, 0])}"
            paths = [f"windows/{window}{part}" for part in (*self.parts, "/late/so-far", "/late/so-far", "/summary", "/lines?limit=10000")]
            paths += [f"windows/{max(self.world.first, window - pick.randrange(90))}/late/{pick.choice(['so-far', 'addendum'])}",
                      "inventory?line=L0", "network?region=north&limit=1000", "windows?late=true&limit=40"]
            paths += ["windows/latest", "windows/latest/set"] + [f"evidence?line={line}&window={window}"] * 4
            paths.append(pick.choice([f"graph?line={line}&minutes=20", "collectors", "suspects", "collectors?format=csv",
                                      f"events?limit=20&after={pick.randrange(300)}"]))
            time.sleep(0.15 if self.read(client, node, pick.choice(paths)).code > 0 else 0.5)

    def archive(self) -> None:
        """Reads each part of each window once, before it can expire or be lost."""
        client, window, due = Client(self.c, "reader"), self.world.first, list[str]()
        resting: dict[str, float] = {}  # An addendum can be open for minutes.
        while not self.done:
            due += [f"windows/{w}{part}" for w in range(window, self.newest + 1) for part in (*self.parts, "/late/addendum")]
            window, node, backlog = max(window, self.newest + 1), random.choice(self.c.voters), list[int]()
            for path in list(due):
                if "/late" in path and int(path.split("/")[1]) in backlog or time.time() < resting.get(path, 0):
                    continue
                if (a := self.read(client, node, path)).code in (200, 410):
                    if a.json.get("final", True):
                        due.remove(path)
                    elif time.time() > self.c.close_of(a.json["window"]) + 30:
                        resting[path] = time.time() + 6
                elif a.code == 404:
                    backlog = a.json.get("backlog", backlog)
                else:
                    break
            self.archived = min((int(path.split("/")[1]) for path in due), default=window) - 1
            time.sleep(0.3)

    @contextlib.contextmanager
    def between_backups(self) -> Iterator[None]:
        """Keeps a change from overlapping a backup, so that the record shows which ones a restore undoes."""
        with self.turns:
            yield

    def watch_status(self) -> None:
        client = Client(self.c, "operator")
        while not self.done:
            self.read(client, random.choice(self.c.voters), "status")
            time.sleep(1)

    def watch_machine(self) -> None:
        """Notes this script's own stalls, so that the cluster is not blamed for them."""
        while not self.done:
            began = time.time()
            time.sleep(0.05)
            if time.time() - began > 0.4:
                self.note("stall", began=began)

    # Faults

    def victims(self, group: str, pick: random.Random) -> list[Node]:
        if group == "relay":
            return [pick.choice(self.relays)]
        if group == "merger":
            return [pick.choice(self.c.mergers)]
        if group == "minority":
            return [pick.choice(members) for members in self.honest]
        if group in ("committee", "honest"):
            members: list[Node] = list(pick.choice(self.honest))
            return members if group == "committee" else [pick.choice(members)]
        c, leader = self.c, None if group in ("collectors", "liar") else self.c.ask("status").get("leader")
        voters = pick.sample(c.voters, len(c.voters))
        if pick.random() < 0.5:
            voters.sort(key=lambda i: bool(i != leader))
        real, half = [name for name, role in self.roles.items() if role in ("fed", "probed")], len(voters) // 2
        groups: dict[str, list[Any]] = {
            "one": voters[:1], "few": voters[:pick.randint(1, half)] + pick.sample(c.mergers, min(1, len(c.mergers))),
            "most": voters[:pick.randint(half + 1, len(voters))], "aggregators": c.aggregators, "mergers": c.mergers,
            "all": [*c.aggregators, *real], "collectors": pick.sample(real, min(len(real), pick.choice([1, 2, 99]))),
            "liar": pick.sample([name for name, role in self.roles.items() if role == "liar"], min(1, self.o.liars))}
        return groups[group]

    def fault(self, pick: random.Random, group: str, how: str) -> None:
        c, nodes, number = self.c, self.victims(group, pick), pick.getrandbits(48)
        seconds = pick.choice(self.o.absences if group in ("one", "few", "collectors", "relay", "merger") else self.o.outages)
        if group == "most" and self.o.longest_outage:
            seconds = pick.uniform(2, self.o.longest_outage)
        sleep_until(c.close_of(c.now_window()) + pick.choice([0, 0.005, 0.1, 0.5, c.window - 0.05]))
        self.note("fault", number=number, group=group, how=how, nodes=nodes, seconds=seconds)
        if how == "clock":  # It stays wrong. Only one voter's is at a time.
            for i in c.voters if group == "one" else []:
                c.set_clock(i, 0)
            time.sleep(3)
            for who in (who for who in nodes if self.roles.get(str(who)) != "probed"):  # The kernel stamps pings by the true clock.
                c.set_clock(who, pick.choice([0.6, 1.5, 20, 200, 400, 1500]) * pick.choice([1, -1]))
            self.note("clocks", skews=c.skews)
        elif how == "rotate":  # Use it only where all the liars together are under half of a committee.
            c.cli("admin", "rotate", check=False)
        elif how == "quarantine":
            self.people.change(Client(c, "operator"), "quarantine", {"collectors": nodes, "accept_blind_lines": self.o.lines})
            time.sleep(seconds)
            self.people.change(Client(c, "operator"), "release", {"collectors": nodes})
        elif how in ("restore", "salvage"):
            self.restore(pick, seconds, pick.choice(c.voters) if how == "salvage" else None)
        elif how == "upgrade":
            c.programs["aggregator"] = BINARY
            c.programs["collector"] = BINARY if group == "all" else c.programs["collector"]
            self.restart(nodes, "stop", seconds)
        elif how == "freeze":
            each(lambda who: c.freeze_disk(who, seconds), nodes)
        elif how == "full":
            each(lambda who: c.fill_disk(who, seconds), nodes)
            time.sleep(2)
            for who in (who for who in nodes if isinstance(who, int) and c.procs[who].poll() is not None):
                self.start(who)
        elif how == "lossy":
            each(lambda who: c.cut(who, [*c.aggregators, *c.names], percent=pick.choice([10, 30, 50])), nodes)
            time.sleep(seconds)
            each(lambda who: c.cut(who, []), nodes)
        elif how == "narrow":
            each(lambda who: c.narrow(who, pick.choice([30, 100, 400])), nodes)
            time.sleep(seconds)
            each(lambda who: c.narrow(who, 0), nodes)
        elif (group, how) == ("committee", "cut"):
            each(lambda who: self.silence(who, seconds + (seconds > 12) * pick.choice([0, 0, 8, 25])), nodes)
        elif (group, how) == ("minority", "cut"):
            each(lambda who: self.silence(who, seconds), nodes)
        elif how == "isolate":
            each(lambda who: c.cut(who, c.names), nodes)
            time.sleep(seconds)
            each(lambda who: c.cut(who, []), nodes)
        elif how == "pause":
            each(c.pause, nodes)
            time.sleep(seconds)
            each(c.resume, nodes)
        elif how in ("cut", "deaf"):
            each(lambda who: c.cut(who, c.aggregators if how == "cut" else pick.sample(c.aggregators, 3), how == "cut"), nodes)
            time.sleep(seconds)
            each(lambda who: c.cut(who, []), nodes)
        else:
            self.restart(nodes, how, seconds)
        if any(isinstance(who, int) for who in nodes):
            c.await_voters()
        self.note("healed", number=number)

    def keep_failing(self, faults: str, end: float) -> None:
        pick = random.Random(f"{self.o.seed} {faults}")
        while faults and time.time() < end:
            group, how = pick.choice(faults.split(",")).split(":")
            with contextlib.ExitStack() as held:
                if group in ("all", "collectors") and how not in ("cut", "clock", "lossy"):
                    held.enter_context(self.processes)
                self.fault(pick, group, how)
            time.sleep(pick.choice([0.5, 2, 5, 14]))

    def silence(self, who: str, seconds: float) -> None:
        self.c.muted.add(who)
        self.c.cut(who, self.c.aggregators)
        time.sleep(seconds)
        self.c.cut(who, [])
        self.c.muted.remove(who)

    def restore(self, pick: random.Random, seconds: float, survivor: int | None) -> None:
        """With a survivor, the backup is taken from it alone, during an outage."""
        c, file = self.c, self.c.dir / f"{time.time():.0f}.backup"
        for _ in range(CHANGERS):
            self.turns.acquire()
        self.note("backup")
        if survivor is None:
            c.cli("backup", file)
        else:
            time.sleep(0.3)
            each(c.kill, set(c.voters) - {survivor})
            (alone := c.home(survivor) / "alone").touch()
            time.sleep(5)
            c.cli("backup", file, "--stale")
            alone.unlink()
        self.turns.release(CHANGERS)
        time.sleep(seconds)
        each(c.kill, c.aggregators)
        for i in c.voters:
            c.replace_disk(i, None)
        self.note("restore")
        c.cli("restore", file, c.home(pick.choice(c.voters)))
        c.boot()
        self.people.leased.clear()
        self.retain()
        c.ask("release", {"collectors": c.names})

    def retain(self) -> None:
        if self.o.retain:
            self.c.cli("admin", "retain", f"{self.o.retain}s")

    def restart(self, nodes: list[Node], how: str, seconds: float) -> None:
        c, copies = self.c, {}
        if how in ("rollback", "power"):
            each(c.pause, nodes)
            time.sleep(0.05)
            copies = {who: c.copy_disk(who) for who in nodes}
        if how == "rollback":
            each(c.resume, nodes)
            time.sleep(10)
        elif how == "power":  # No peer is told that the connections are gone.
            each(lambda who: c.plug(who, False), nodes)
        each(lambda who: c.kill(who, signal.SIGTERM if how == "stop" else signal.SIGKILL), nodes)
        for who in nodes if how in ("rollback", "power", "wipe") else []:
            c.replace_disk(who, copies.get(who))
        time.sleep(seconds)
        for who in nodes:
            c.plug(who, True)
            self.start(who)

    # The run

    def seat_collectors(self) -> list[Liar]:
        c, liars, kinds, committees = self.c, [], self.o.kinds.split(","), []
        lies = self.o.lies.split(",") if self.o.lies else LIES + ANNEX_LIES * (self.o.households or self.o.ports)
        for members, kind in zip(c.committees(), kinds, strict=True):
            lines = Client(c, collector=members[0]).call(0, "assignment").json["lines"]
            seated, relays = list(members), self.relays if kind == "fed" else []
            self.random.shuffle(members)
            shares = {relay: [name for name in seated[index::len(relays)] if name in members[self.o.liars:]] for index, relay in enumerate(relays)}
            duped = shares.pop(relays[0]) if relays and self.o.false_poller else []
            honest = [name for name in members[self.o.liars:] if name not in duped]
            committees.append({"kind": kind, "lines": lines, "honest": honest, "relays": shares})
            if relays:
                c.start_relays(relays, {c.row(int(line[1:]))["node"] for line in lines})
            for relay, share in shares.items():
                spawn(c.keep_feeding, relay, self.world.fields, partial(self.relayed, share))
            for relay in set(relays) - shares.keys():
                spawn(c.keep_feeding, relay, self.world.false_fields)
            self.honest.append(honest)
            for seat, name in enumerate(members):
                role = self.roles[name] = "liar" if seat < self.o.liars else kind
                if role == "liar":
                    liars.append(Liar(c, name, self.o.seed, lies).start())
                elif role == "json":
                    spawn(keep_reporting, c, name, partial(self.content, name), self.reported)
                else:
                    self.start(name)
                if role == "fed" and not relays:
                    spawn(c.keep_feeding, name, self.world.fields, self.fed)
        self.note("setup", options=vars(self.o), roles=self.roles, committees=committees, first=self.world.first,
                  cluster=c.ask("status")["cluster"])
        return liars

    def sweep(self, last: int, node: int) -> None:
        """Reads everything again from one voter."""
        client, first = Client(self.c, "operator"), self.world.first
        start, end = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(w * self.c.window)) for w in (first, last + 1))
        paths = [f"windows/{window}{part}" for window in range(first, last + 1) for part in (*self.parts, "/late/addendum")]
        paths += [path + "limit=10000" for path in (
            "events?after=0&", "silences?all=true&", "inventory?", "incidents?", f"report?by=line&from={start}&to={end}&")]
        for n in range(node, self.o.lines, len(self.c.voters)):
            paths += [f"history?line=L{n}&limit=10000", f"incidents?line=L{n}&kind=fault"]
        for path in paths:
            a = self.read_finally(client, node, path)
            while path.startswith("history") and a.code == 200 and "next" in a.json:  # A busy aggregator ends a page early.
                a = self.read_finally(client, node, f"{path}&cursor={a.json['next']}")

    def read_finally(self, client: Client, node: int, path: str) -> Answer:
        for _ in range(5):
            if (a := self.read(client, node, path, final=True)).code not in (503, 0, -1):
                break
        return a

    def run(self) -> None:
        c = self.c
        c.space(MODEMS)
        spawn(self.run_modems)
        liars = self.seat_collectors()
        readers = [spawn(work, i) for i in c.voters for work in (self.follow, self.browse)] + [spawn(self.watch_machine), spawn(self.archive)]
        readers.append(spawn(self.watch_status))
        await_people, end = self.people.start(), time.time() + self.o.seconds
        self.retain()
        time.sleep(self.o.calm)
        overlapping = spawn(self.keep_failing, self.o.meanwhile, end)
        self.keep_failing(self.o.faults, end)
        overlapping.join()
        time.sleep(90 if self.o.once else 20)
        self.stopping, last = True, c.now_window() + 1
        await_people()
        until("every late list", lambda: self.archived >= last, 90 * c.window + 330)
        time.sleep(3)
        self.done = True
        for reader in readers:
            reader.join()
        each(partial(self.sweep, last), c.voters)
        verified = c.cli("verify", check=False)
        self.note("end", last=last, verify=verified.returncode, text=verified.stdout + verified.stderr,
                  dead=[who for who, process in c.procs.items() if process.poll() is not None],
                  lies=sum((liar.sent for liar in liars), Counter[int]()),
                  renewals=sum((liar.renewals for liar in liars), Counter[str]()))


def run(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", help="a new folder for the record and the logs")
    parser.add_argument("--outages", type=float, nargs="+", default=[2, 5, 9, 14, 18, 26], help="their seconds")
    parser.add_argument("--absences", type=float, nargs="+", default=[0.3, 1, 3, 6, 13], help="the seconds of lesser faults")
    parser.add_argument("--clocks", type=float, nargs="+", default=[], help="how far ahead the first voters' clocks are")
    parser.add_argument("--disks", action="store_true", help="use loop devices, so that power cuts lose unsynced writes")
    parser.add_argument("--once", action="store_true", help="let no line fail twice, and end with a calm")
    parser.add_argument("--storms", action="store_true", help="let four fifths of the lines fail at once, clearly or weakly")
    parser.add_argument("--loss", action="store_true", help="let some modems lose many pings, and all a few")
    parser.add_argument("--households", action="store_true", help="let modems lose power, alone and in power cuts")
    parser.add_argument("--ports", action="store_true", help="let whole ports lose a little light")
    parser.add_argument("--false-poller", action="store_true", help="feed lies to the first of three relays")
    defaults = {"voters": 5, "mergers": 0, "per-line": 5, "liars": 2, "lines": 240, "seconds": 300, "calm": 55, "seed": 1,
                "window": 1.0, "lag": 0.0, "kinds": "json,fed,probed", "faults": FAULTS, "meanwhile": "",
                "retain": 0, "longest-outage": 0, "relays": 0, "lies": "", "earlier": "", "people": "editor,responder,operator"}
    for flag, default in defaults.items():
        parser.add_argument("--" + flag, type=type(default), default=default, help=f"default: {default}")
    o = parser.parse_args()
    if o.relays and o.kinds.split(",").count("fed") != 1:
        parser.error("--relays needs one fed committee")
    collectors = o.per_line * len(o.kinds.split(","))
    with Cluster(o.voters, o.mergers, o.lines, collectors, o.per_line, o.window, o.lag, o.disks, o.out, o.earlier) as cluster:
        Load(cluster, o).run()
    return False


if __name__ == "__main__":
    main(run)
