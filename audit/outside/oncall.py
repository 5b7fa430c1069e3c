#!/usr/bin/env python3
"""Plays a seeded story of outages, acknowledgements, silences, edits and failures, and judges what the pager got."""
from __future__ import annotations

import argparse
import math
import random
import shutil
import signal
import time
from collections.abc import Callable
from typing import Any

from pager import Pager
from pages import Ack, PagesJudge, Place, Record, Span, within
from rig import Client, Cluster, each, main, spawn, until

PORTS, PORT_LINES = 32, 16
FAULTS = "leader,pause,cut,outage,collectors,manager,relay,restore"


def first_place(port: int) -> Place:
    return f"r{port // 16}", f"n{port // 4}", f"p{port}"


class Network(Cluster):
    @staticmethod
    def row(n: int) -> dict[str, str]:
        return dict(zip(("line", "region", "node", "port"), (f"L{n}", *first_place(n // PORT_LINES))))


class Story:
    """What happens to the lines, and what whoever is on call does."""

    def __init__(self, c: Cluster, record: Record, seed: int) -> None:
        self.c, self.record, self.random = c, record, random.Random(seed)
        self.places = [first_place(port) for port in range(PORTS)]
        self.down: dict[int, Span] = {}
        self.silences: dict[int, Span] = {}
        record.places.append((0, list(self.places)))

    def fields(self, line: str, _: int) -> str:
        """A row with no fields is refused, and the others are taken."""
        port, at = divmod(int(line[1:]), PORT_LINES)
        kind = outage.what if (outage := self.down.get(port)) else "well"
        return "" if kind == "blind" or kind == "both" and at % 2 else f"up={int(kind == 'well')}"

    def pick(self) -> Place:
        """Prefers a few ports, so that events meet."""
        port = self.random.choice([0, 0, 1, 2, 4, 5, self.random.randrange(PORTS)])
        return self.places[port][:self.random.choices([1, 2, 3], [1, 4, 9])[0]]

    def ports(self, place: Place) -> list[int]:
        return [port for port in range(PORTS) if within(self.places[port], place)]

    def fail(self) -> None:
        place, kind = self.pick(), self.random.choices(["fault", "blind", "both"], [6, 2, 2])[0]
        for port in self.ports(place):
            if port not in self.down:
                self.down[port] = Span(time.time(), what=kind, port=port)
                self.record.outages.append(self.down[port])
        self.record.say(kind, place)

    def repair(self, place: Place | None = None) -> None:
        if place is None:
            place = self.places[self.random.choice([*self.down, 0])][:self.random.choice([1, 2, 3, 3])]
        for port in self.ports(place):
            if outage := self.down.pop(port, None):
                outage.end = time.time()
        self.record.say("repair", place)

    def acknowledge(self) -> None:
        for page in self.record.firing(time.time()):
            if "incident" not in page.fields or self.random.random() > 0.7:
                continue
            answer = self.c.operator.call(self.random.choice(self.c.voters), f"incidents/{page.fields['incident']}/acknowledge", {}, timeout=30)
            if answer.code == 200:
                taken = answer.json
                place = tuple(taken["place"][level] for level in ("region", "node", "port") if level in taken["place"])
                self.record.acks.append(Ack(time.time(), page.key, place))
                self.record.say("ack", taken["id"], taken["state"], place)

    def silence(self) -> None:
        place, seconds = self.pick(), self.random.choice([8, 20, 45])
        self.record.silences.append(span := Span(time.time(), place=place))
        end = time.time()

        def ask() -> Any:
            nonlocal end
            end = math.ceil(time.time() + seconds)
            body = {"place": dict(zip(("region", "node", "port"), place)), "reason": f"work {end}",
                    "until": time.strftime("%FT%TZ", time.gmtime(end))}
            answer = self.c.operator.call(self.random.choice(self.c.voters), "silences", body)
            return answer.code in (200, 201) and answer.json

        self.silences[until("a silence", ask, 200)["id"]] = span
        span.sure, span.end = time.time(), end
        self.record.say("silence", place, "for", seconds)

    def lift(self) -> None:
        for number, span in self.silences.items():
            if span.end > time.time() and not any(lost.meets(span.begin, span.end) for lost in self.record.restores):
                self.c.ask(f"silences/{number}/lift", {}, seconds=200)
                span.end = min(span.end, time.time())
                self.record.say("lift", span.place)
                return

    def edit(self) -> None:
        """Renames a node, or moves a port to another node of its region."""
        place = self.places[self.random.choice([0, 1, 2, 4, 5])]
        node = self.random.choice([at[1] for at in self.places if at[0] == place[0]])
        if self.random.random() < 0.5:
            place, node = place[:2], f"m{len(self.record.places)}"
        rows = ["line,region,node,port"]
        for port in self.ports(place):
            self.places[port] = place[0], node, f"p{port}"
            rows += [",".join((f"L{port * PORT_LINES + n}", *self.places[port])) for n in range(PORT_LINES)]
        (file := self.c.dir / "put.csv").write_text("\n".join(rows))
        until("an edit", lambda: not self.c.cli("inventory", "put", file, "--accept-risks", check=False).returncode, 200)
        self.record.places.append((time.time(), list(self.places)))
        self.record.say("move", place, "to", node)

    def play(self, end: float, edits: bool) -> None:
        acts: list[Callable[[], None]] = [self.fail, self.repair, self.acknowledge, self.silence, self.lift, self.edit]
        while time.time() < end:
            self.random.choices(acts, [6, 5, 6, 2, 1, 2 * edits])[0]()
            time.sleep(self.random.choice([1, 2, 4, 8, 12, 24]) * self.c.window)


class Faults:
    """Each method breaks something, and mends it."""

    def __init__(self, c: Cluster, pager: Pager, record: Record, seed: int) -> None:
        self.c, self.pager, self.record, self.random = c, pager, record, random.Random(seed)
        self.client = Client(c, "operator")

    def leads(self) -> int:
        return int(until("a leader", lambda: (leader := self.client.call(self.random.choice(self.c.voters), "status")).code == 200
                         and leader.json["leader"] >= 0 and leader.json, 90)["leader"])

    def wait(self, most: float) -> None:
        time.sleep(self.random.uniform(0, most))

    def leader(self) -> None:
        self.c.kill(i := self.leads())
        self.wait(5)
        self.c.start(i, *self.pager.flags())

    def pause(self) -> None:
        self.c.pause(i := self.leads())
        self.wait(25)
        self.c.resume(i)

    def cut(self) -> None:
        self.c.cut(i := self.leads(), self.c.aggregators)
        self.wait(12)
        self.c.cut(i, [])

    def outage(self) -> None:
        each(self.c.kill, self.c.voters)
        self.wait(30)
        for i in self.c.voters:
            self.c.start(i, *self.pager.flags())

    def collectors(self) -> None:
        """Makes their reports late."""
        for name in self.c.names:
            self.c.cut(name, self.c.aggregators)
        self.wait(6)
        for name in self.c.names:
            self.c.cut(name, [])

    def manager(self) -> None:
        self.pager.kill(n := self.random.choice(self.pager.managers), self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        self.wait(20)
        self.pager.start(n)

    def relay(self) -> None:
        self.pager.cut([self.leads()], list(self.pager.managers))
        self.wait(50)
        self.pager.cut([], [])

    def restore(self) -> None:
        backup = self.c.dir / f"backup{time.time()}"
        until("a backup", lambda: not self.c.cli("backup", backup, check=False).returncode, 90)
        self.record.restores.append(lost := Span(time.time() - 1))
        self.wait(40)
        for i in self.c.voters:
            self.c.kill(i)
            shutil.rmtree(self.c.home(i) / "data")
        self.c.cli("restore", backup, self.c.home(0))
        lost.end = time.time()
        for i in self.c.voters:
            self.c.start(i, *self.pager.flags())

    def play(self, end: float, kinds: list[str]) -> None:
        while kinds and time.time() + (pause := self.random.uniform(5, 60)) < end:
            time.sleep(pause)
            self.record.faults.append(fault := Span(time.time(), what=self.random.choice(kinds)))
            self.record.say("BREAK", fault.what)
            getattr(self, fault.what)()
            fault.end = time.time()
            self.record.say("MEND", fault.what)


def run(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--managers", type=int, default=1, help="how many Alertmanagers")
    parser.add_argument("--faults", default=FAULTS, help="those to draw from")
    parser.add_argument("--edits", action="store_true", help="also move ports, and rename nodes; leave out the fault restore")
    parser.add_argument("--voters", type=int, default=3)
    options = parser.parse_args()
    with Network(lines=PORTS * PORT_LINES, voters=options.voters) as c, Pager(c, options.managers) as pager:
        record = Record(pager.messages, c.window)
        story = Story(c, record, options.seed)
        for i in c.voters:
            c.start(i, *pager.flags())
        for name in c.names:
            c.start(name)
            spawn(c.keep_feeding, name, story.fields)
        until("verdicts", lambda: c.ask("windows/latest/set", seconds=90)["blind_lines"] == 0, 90)
        time.sleep(25 * c.window)
        end = time.time() + options.seconds
        faults = spawn(Faults(c, pager, record, options.seed).play, end, [kind for kind in options.faults.split(",") if kind])
        story.play(end, options.edits)
        faults.join()
        time.sleep(40)
        story.repair(())
        until("every repair to show", lambda: not c.ask("incidents?state=open")["items"], 900, pause=2)
        time.sleep(75)
        record.save(c.dir, c.ask("incidents?state=live&limit=1000")["items"])
        record.tell()
        (findings := PagesJudge(c.dir)).judge()
        return findings.report(c.dir)


if __name__ == "__main__":
    main(run)
