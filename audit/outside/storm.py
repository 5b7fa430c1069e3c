#!/usr/bin/env python3
"""Lets most of many lines fail during a long outage, and kills leaders while the backlog is fetched.

Every fault that all honest members were told of must be in its window's set, late list or addendum. Exits 1 if a promise is broken.
"""
from __future__ import annotations

import argparse
import functools
import random
import time
from collections import Counter
from pathlib import Path
from typing import Any

from rig import Client, Cluster, alerting, each, keep_reporting, main, sleep_until, spawn, until

WEAK, CLEAR = 1e-5, 1e-13  # A weak line alerts only among thousands.


class Storm:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.c, self.o, self.pick = cluster, options, random.Random(options.seed)
        self.told: dict[tuple[str, int], int] = {}
        self.seats: list[tuple[str, list[str], list[str]]] = []
        cluster.boot()
        self.first = cluster.now_window() + 30

    def digits(self, window: int) -> str:
        """The last digits of the lines that are faulty."""
        return "" if window < self.first else "123456" + "789"[window // 7 % 3]

    def content(self, window: int, lines: list[str]) -> dict[str, Any]:
        digits = self.digits(window)
        return {"p": {line: WEAK if line[-1] in "127" else CLEAR for line in lines if line[-1] in digits}}

    def fed(self, name: str, window: int, lines: list[str]) -> None:
        self.told[name, window] = len(lines)

    def seat_collectors(self) -> None:
        c, digits = self.c, functools.cache(self.digits)
        for members, kind in zip(c.committees(), self.o.kinds.split(","), strict=True):
            honest = members[self.o.silent:]
            self.seats.append((kind, honest, Client(c, collector=members[0]).call(0, "assignment").json["lines"]))
            for name in honest:
                if kind == "json":
                    spawn(keep_reporting, c, name, self.content)
                else:
                    c.start(name)
                    spawn(c.keep_feeding, name, lambda line, w: "up=0" if line[-1] in digits(w) else "up=1", self.fed)

    def fail(self) -> None:
        c, (_, cut_off, _) = self.c, self.pick.choice(self.seats)
        if self.o.fault == "outage":
            each(c.kill, c.aggregators)
        else:
            c.muted.update(cut_off)
            each(lambda name: c.cut(name, c.aggregators), cut_off)
        time.sleep(self.o.seconds)
        c.muted.clear()
        each(lambda name: c.cut(name, []), cut_off)
        each(c.start, set(c.aggregators) - c.procs.keys())
        for _ in range(self.o.failovers):
            c.await_voters()
            time.sleep(self.pick.uniform(1, 10))
            c.kill(leader := c.ask("status")["leader"])
            time.sleep(self.pick.uniform(0, 4))
            c.start(leader)
        c.await_voters()

    def judge(self, w: int) -> Counter[str]:
        c, path = self.c, f"windows/{w}"
        until(f"the end of {w}", lambda: c.ask(path + "/late/addendum", seconds=400)["final"], 400, 1)
        record, late, addendum = (c.ask(path + part) for part in ("", "/late", "/late/addendum"))
        alerts, digits = alerting(record) | alerting(late) | alerting(addendum), self.digits(w)
        wrong = Counter({"listed twice": sum(len(part["alerts"]) for part in (record, late, addendum)) - len(alerts)})
        for kind, honest, lines in self.seats:
            if kind == "json" or all(self.told.get((name, w)) == len(lines) for name in honest):
                wrong["judged"] += 1
                wrong.update(f"lost {kind} fault {line[-1]}" for line in lines if line[-1] in digits and line not in alerts)
            wrong["false"] += sum(line in alerts for line in lines if line[-1] == "0" or kind == "json" and line[-1] not in digits)
        if (+wrong).keys() - {"judged"}:
            print(w - self.first, record["status"], "complete:", late["complete"], dict(+wrong), flush=True)
        return wrong

    def run(self) -> bool:
        c = self.c
        self.seat_collectors()
        sleep_until(c.close_of(self.first + 5))
        self.fail()
        time.sleep(20)
        ended, windows = time.time(), range(self.first, c.now_window())
        total = sum(map(self.judge, windows), Counter[str]())
        peaks = [int(Path(f"/proc/{c.procs[i].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for i in c.voters]
        print(f"{len(windows)} windows, read in {time.time() - ended:.0f} s:", dict(total), "peak MiB:", peaks)
        return total.keys() != {"judged"} or max(peaks) > 400 + 200 * self.o.lines / 2**20 or c.cli("verify", check=False).returncode != 0


def run(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["outage", "cut"], default="outage", help="of all aggregators, or of one committee")
    parser.add_argument("--silent", type=int, default=0, help="how many of each committee never report")
    defaults = {"voters": 3, "mergers": 0, "per-line": 3, "lines": 50_000, "seconds": 150, "failovers": 4, "seed": 1, "kinds": "json,fed"}
    for flag, default in defaults.items():
        parser.add_argument("--" + flag, type=type(default), default=default, help=f"default: {default}")
    o = parser.parse_args()
    with Cluster(o.voters, o.mergers, o.lines, o.per_line * len(o.kinds.split(",")), o.per_line) as cluster:
        return Storm(cluster, o).run()


if __name__ == "__main__":
    main(run)
