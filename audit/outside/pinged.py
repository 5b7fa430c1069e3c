#!/usr/bin/env python3
"""Lets three collectors ping modems that die, lose pings and change addresses, while voters and networks fail. Exits 1 if a promise is broken.

The modems count the pings that they get. All have a stated limit, so none is measured.
"""
from __future__ import annotations

import argparse
import json
import random
import subprocess
import time
from collections.abc import Iterator
from functools import partial

from rig import MODEMS, Client, Cluster, each, main, sleep_until, spawn
from story import Json, Judge, Story, tell

LINES, WARM_UP = 60, 70
DYING, LOSSY, MOVING, STRICT = ("L3", "L13", "L23", "L33"), ("L24",), ("L6", "L16", "L26"), ("L1", "L11", "L21")
SLIGHTLY_LOSSY, UNPLUGGED, DISPLACED, HEIR = ("L2", "L12"), "L9", "L37", "L38"
PORT, PORT_NAME = ("L50", "L51", "L52", "L53", "L54"), "p10"
QUIET = ("L40", "L41", "L45", "L46")  # Nothing happens on their node.
TROUBLED = {*DYING, *LOSSY, *PORT, DISPLACED}
LOW_LIMIT, HIGH_LIMIT = 5, 100  # Pings a second.
# Seconds, from a change of a line to the close of a window that must show it.
NOT_HEALTHY, ALERTS, PORT_ALERTS, LOSS_ALERTS, ENDS = 30, 25, 20, 130, 10


class Modems(Cluster):
    @staticmethod
    def row(n: int) -> dict[str, str]:
        return Cluster.row(n) | {"ping_limit": str(LOW_LIMIT if f"L{n}" in STRICT else HIGH_LIMIT)}


def address(line: str) -> str:
    return Cluster.row(int(line[1:]))["address"]


class Pinged(Story):
    parts = (*Story.parts, "/places")

    def nft(self, rules: str) -> None:
        self.c.inside(MODEMS, f"nft '{rules}'")

    def plug_in(self) -> None:
        rule = "add rule inet m in ip daddr"
        self.nft("add table inet m; add chain inet m in { type filter hook input priority 0; };"
                 + "".join(f"add counter inet m {line}; {rule} {address(line)} counter name {line};" for line in STRICT + QUIET)
                 + "".join(f"add set inet m {name} {{ type ipv4_addr; }}; {rule} @{name} {how} drop;"
                           for name, how in (("dead", ""), ("lossy", "numgen random mod 100 < 30")))
                 + "".join(f"{rule} {address(line)} limit rate over {LOW_LIMIT}/second burst 5 packets drop;" for line in STRICT)
                 + "".join(f"{rule} {address(line)} numgen random mod 100 < 2 drop;" for line in SLIGHTLY_LOSSY)
                 + f"{rule} {address(UNPLUGGED)} drop;")

    def count_pings(self) -> None:
        while not self.stopping:
            began = time.time()
            listed = subprocess.check_output(["nsenter", "-t", str(self.c.space(MODEMS)), "-n", "nft", "-j", "list", "counters"])
            self.note("pings", began=began, counts={c["name"]: c["packets"] for row in json.loads(listed)["nftables"] if (c := row.get("counter"))})
            time.sleep(2)

    def spell(self, how: str, lines: tuple[str, ...], at: float, seconds: float) -> None:
        sleep_until(at)
        self.nft(f"add element inet m {how} {{ {','.join(map(address, lines))} }}")
        began = time.time()
        time.sleep(seconds)
        ended = time.time()
        self.nft(f"delete element inet m {how} {{ {','.join(map(address, lines))} }}")
        self.note("spell", how=how, lines=lines, began=began, ended=ended)

    def put(self, line: str, new: str) -> None:
        """Tries every voter at once, so that none that is silent makes the address late."""
        body, done = {"put": [{"line": line, "address": new}]}, list[int]()

        def send(node: int) -> None:
            client = Client(self.c, "operator")
            while not done:
                done.append(node) if client.call(node, "inventory", body, "PATCH", 2).code == 200 else time.sleep(0.2)
        each(send, self.c.voters)

    def keep_moving(self, line: str, end: float) -> None:
        pick, old, host = random.Random(f"{self.o.seed} {line}"), address(line), 0
        while time.time() + (pause := pick.uniform(75, 100)) < end:
            time.sleep(pause)
            self.nft(f"add element inet m dead {{ {old} }}")
            time.sleep(pick.uniform(0, 3))
            self.put(line, old := f"10.88.{100 + int(line[1:])}.{(host := host + 1)}")
            self.note("moved", line=line)

    def displace(self, at: float) -> None:
        """A dead line's address goes to another line, and so answers again."""
        sleep_until(at)
        self.nft(f"add element inet m dead {{ {address(DISPLACED)} }}")
        began = time.time()
        time.sleep(45)
        self.put(HEIR, address(DISPLACED))
        self.nft(f"delete element inet m dead {{ {address(DISPLACED)} }}")
        self.note("displaced", began=began)

    def fail(self, pick: random.Random) -> None:
        c, how, began = self.c, pick.choice(["leader", "leader", "most", "stall", "network"]), time.time()
        if how == "network":  # The collectors reach nothing.
            each(partial(c.plug, plugged=False), c.names)
            time.sleep(pick.uniform(15, 30))
            each(partial(c.plug, plugged=True), c.names)
        else:
            nodes = [c.ask("status")["leader"] % len(c.voters)] if how == "leader" else pick.sample(c.voters, pick.randint(2, 3))
            bring_back = self.take_away("pause" if how == "stall" else "kill", nodes)
            time.sleep(pick.uniform(3, 25))
            bring_back()
            c.await_voters()
        self.note("fault", how=how, began=began)

    def run(self) -> None:
        c, pick = self.c, random.Random(self.o.seed)
        self.plug_in()
        for name in c.names:
            c.start(name, "--probe", "icmp")
        begin = time.time() + WARM_UP
        end = begin + self.o.seconds
        threads = [spawn(self.count_pings), *(spawn(self.follow, i) for i in c.voters)]
        spells = [spawn(self.spell, "dead", lines, pick.uniform(begin, end - 70), pick.uniform(40, 55)) for lines in (*zip(DYING), PORT)]
        spells += [spawn(self.spell, "lossy", LOSSY, begin, self.o.seconds - 15), spawn(self.displace, pick.uniform(begin, end - 100))]
        spells += [spawn(self.keep_moving, line, end) for line in MOVING]
        sleep_until(begin)
        while time.time() + (pause := pick.uniform(20, 70)) < end:
            time.sleep(pause)
            self.fail(pick)
        for thread in spells:
            thread.join()
        time.sleep(20)
        self.stopping, last = True, c.now_window()
        for thread in threads:
            thread.join()
        each(partial(self.sweep, last), c.voters)
        self.finish(last)


class PingsJudge(Judge):
    def describe(self, detail: object) -> str:
        if not isinstance(detail, int) or detail not in self.windows:
            return str(detail)
        at = self.close(detail)
        return f"{detail} {[(f['how'], round(f['began'] - at), round(f['t'] - at)) for f in self.events['fault'] if f['began'] - 60 < at < f['t'] + 60]}"

    def state(self, line: str, window: int) -> str:
        return "blind" if self.first[window, "/blind"]["all"] and line not in self.alerts[window] else super().state(line, window)

    def between(self, begin: float, end: float) -> Iterator[int]:
        return (w for w in self.windows if begin < self.close(w) < end)

    def calm(self, begin: float, end: float, kinds: tuple[str, ...] = ("most", "stall", "network")) -> bool:
        return not any(f["how"] in kinds and f["began"] < end and begin < f["t"] + 10 for f in self.events["fault"])

    def check_spell(self, e: Json) -> None:
        began, ended = e["began"], e["ended"]
        for line in e["lines"] if e["how"] == "dead" else ():
            for w in self.between(began + NOT_HEALTHY, ended):
                self.expect(self.state(line, w) != "healthy", "Q1 a dead line does not read healthy after 30 s", line, w)
            for w in (w for w in self.between(began + ALERTS, ended) if self.calm(began, self.close(w) + 1, ("network",))):
                self.expect(self.state(line, w) == "alert", "Q2 a dead line alerts, also in an outage of the voters", line, self.close(w) - began, w)
            for w in self.between(ended + ENDS, self.close(self.windows[-1])) if self.calm(ended, ended + ENDS, ("network",)) else ():
                self.expect(self.state(line, w) != "alert", "Q3 an alert ends soon after its repair", line, self.close(w) - ended, w)
        if e["how"] == "lossy" and ended - began > LOSS_ALERTS and self.calm(began, began + LOSS_ALERTS, ("network",)):
            self.expect(any(e["lines"][0] in self.alerts[w] for w in self.between(began, began + LOSS_ALERTS)), "Q4 a loss of 30% alerts", e)
        for w in self.between(began + PORT_ALERTS, ended) if tuple(e["lines"]) == PORT else ():
            if self.calm(began, self.close(w) + 3):
                self.expect(any(p["trouble"] == "dead" and p["name"].endswith("/" + PORT_NAME) for p in self.first[w, "/places"]["places"]),
                            "Q5 a port that is silent is called dead", self.first[w, "/places"]["places"], w)

    def check_pings(self) -> None:
        counts = self.events["pings"]
        for early in counts:
            for late in [late for late in counts if late["began"] >= early["t"] + 30][:1]:
                for line in STRICT:
                    rate = (late["counts"][line] - early["counts"][line]) / (late["t"] - early["began"])
                    self.expect(rate <= 1.05 * LOW_LIMIT, "Q6 pings keep within a stated limit", line, rate, int(late["t"]))
        early, late = next(e for e in counts if e["t"] > counts[0]["t"] + WARM_UP), counts[-1]
        for line in QUIET if self.calm(0, late["t"], ("network",)) else ():
            rate = (late["counts"][line] - early["counts"][line]) / (late["t"] - early["began"])
            self.expect(rate <= 2, "Q7 a healthy line gets two pings a second at most", line, rate)

    def check_story(self) -> None:
        for e in self.events["spell"]:
            self.check_spell(e)
        self.check_pings()
        for w in self.windows:
            self.expect(self.state(UNPLUGGED, w) == "blind", "Q8 a line that has never answered is blind", w)
            self.expect(not self.alerts[w] & {*MOVING, HEIR}, "Q9 a new address that comes in time raises no alert", self.alerts[w], w)
            self.expect(self.alerts[w] <= {*TROUBLED, *MOVING, HEIR, UNPLUGGED}, "Q10 slight loss, limits and a collector's own cut raise no alert", self.alerts[w], w)
        for e in self.events["displaced"]:
            for w in self.between(e["began"] + NOT_HEALTHY, self.close(self.windows[-1])):
                self.expect(self.state(DISPLACED, w) != "healthy", "Q11 a dead line's address vouches only for its new owner", w)


def play(options: argparse.Namespace) -> None:
    with Modems(lines=LINES, keep=options.out) as cluster:
        Pinged(cluster, options).run()


if __name__ == "__main__":
    main(lambda _: tell(__doc__, play, PingsJudge))
