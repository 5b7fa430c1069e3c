#!/usr/bin/env python3
"""Upgrades a busy cluster of any release by the changelog's steps, and then restores a backup from each side of that.

Each port has a story. Nothing that the release stored may change, no fault may read healthy, and no pager may ring twice.
"""
from __future__ import annotations

import argparse
import itertools
import math
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Any

from clocks import SkewedProcess
from pager import Pager
from rig import BINARY, FEED_PORT, Client, Cluster, Node, alerting, each, main, sh, spawn, until

PORT_LINES = 16
# Each story, and how often its pager rings until the restores.
RINGS = {"paging": 1, "link-down": 1, "acknowledged": 1, "silenced": 0, "one-line": 0, "repaired-before": 1,
         "repaired-in-the-stop": 1, "fails-in-the-stop": 1, "fails-among-old-collectors": 1, "fails-half-way": 1, "well": 0}
STORIES = [*RINGS]
LINES = {f"L{n}": STORIES[min(n // PORT_LINES, len(STORIES) - 1)] for n in range(2 * len(STORIES) * PORT_LINES)}
# The windows that a fault may take to alert, and a repair to show.
SETTLING = 15


class AnyRelease(Cluster):
    """Leaves out the flags that the first releases lack."""

    @staticmethod
    def row(n: int) -> dict[str, str]:
        return {"line": f"L{n}", "region": LINES[f"L{n}"], "node": f"n{n // PORT_LINES}", "port": "p"}

    def cli(self, *args: object, check: bool = True) -> Any:
        if args[0] == "init":
            at = args.index("--voters")
            args = (*args[:at], *args[at + 2:-1], ",".join(address.split("@")[0] for address in str(args[-1]).split(",")))
        return super().cli(*args, check=check)

    def start(self, who: Node, *flags: str) -> None:
        program = self.programs["collector"]
        if isinstance(who, int) or self.knows_tls(program):
            return super().start(who, *flags)
        command = [program, "collector", str(self.home(who)), "--listen", f"{self.host(who)}:{FEED_PORT}",
                   "--token-file", f"{self.dir}/feed.token"]
        with open(self.dir / f"{who}.log", "a") as log:
            self.procs[who] = SkewedProcess(command, 0, self.space(who), log)

    @staticmethod
    def knows_tls(program: str) -> bool:
        return "--no-tls" in sh(f"'{program}' collector --help")


class Run:
    def __init__(self, c: AnyRelease, pager: Pager, seed: int) -> None:
        self.c, self.pager, self.seed, self.broken = c, pager, seed, False
        self.faults: dict[str, list[float]] = {story: [math.inf, math.inf] for story in STORIES}
        self.stored: dict[str, str] = {}
        self.tokens: dict[str, Client] = {}

    def expect(self, right: object, what: str) -> None:
        print("right" if right else "WRONG", what, flush=True)
        self.broken |= not right

    def fail(self, *stories: str) -> None:
        for story in stories:
            self.faults[story][0] = self.c.now_window() + 1

    def repair(self, *stories: str) -> None:
        for story in stories:
            self.faults[story][1] = min(self.faults[story][1], self.c.now_window() + 1)

    def spell(self, line: str) -> list[float]:
        spared = LINES[line] == "one-line" and int(line[1:]) % PORT_LINES
        return [math.inf, math.inf] if spared else self.faults[LINES[line]]

    def fields(self, line: str, window: int) -> str:
        begin, end = self.spell(line)
        down, noise = begin <= window < end, random.Random(f"{self.seed} {line} {window}").gauss(0, 0.1)
        link = LINES[line] == "link-down"
        return f"rx_power_dbm={-20 - 8 * (down and not link) + noise:.2f},up={int(not (down and link))}"

    def incident(self, story: str) -> Any:
        return until(f"the incident {story}", lambda: next(
            (item for item in self.c.ask("incidents")["items"] if item["place"].get("region") == story), None), 60)

    def peoples_work(self) -> object:
        """What people did, and the incidents of the faults that stand throughout."""
        standing = map(self.incident, ("paging", "link-down", "acknowledged", "silenced", "one-line"))
        kept = [[i.get(key) for key in ("id", "opened", "lines", "acknowledged", "notes", "silenced_by")] for i in standing]
        silences = [[s[key] for key in ("id", "place", "until", "reason", "state")] for s in self.c.ask("silences")["items"]]
        return kept, silences

    def remember_windows(self, first: int, last: int) -> None:
        for window, part in itertools.product(range(first, last), ("", "/set", "/late", "/blind")):
            if (answer := self.c.operator.call(0, path := f"windows/{window}{part}")).code == 200:
                self.stored[path] = answer.text

    def check_stored(self, when: str) -> None:
        differing = [(i, path) for i in self.c.voters for path, text in self.stored.items() if self.c.operator.call(i, path).text != text]
        self.expect(self.stored and not differing, f"{when}: {len(self.stored)} old answers have the same bytes on every voter {differing[:3]}")
        for i, path in differing[:1]:
            print(self.stored[path][:600], self.c.operator.call(i, path).text[:600], sep="\n")
        verified = self.c.cli("verify", "--contents", 0, check=False)
        self.expect(not verified.returncode, f"{when}: verify {verified.stdout + verified.stderr if verified.returncode else 'passes'}")
        for client in self.tokens.values():
            client.idle.clear()
        codes = {name: {client.call(i, "incidents").code for i in self.c.voters} for name, client in self.tokens.items()}
        self.expect(codes == {"kept": {200}, "revoked": {401}}, f"{when}: tokens get {codes}")

    def check_verdicts(self, when: str, first: int, last: int) -> None:
        verdicts = dict.fromkeys(LINES, "")
        for window in range(first, last):
            alerts = alerting(self.c.ask(f"windows/{window}"))
            for part in "late", "late/addendum":
                answers = (self.c.operator.call(i, f"windows/{window}/{part}") for i in self.c.voters)
                alerts |= next((alerting(answer.json) for answer in answers if answer.code == 200), set())
            blind = set(self.c.ask(f"windows/{window}/blind")["lines"])
            for line in LINES:
                verdicts[line] += "A" if line in alerts else "b" if line in blind else "."
        for story in STORIES:
            wrong = set()
            for line in (line for line in LINES if LINES[line] == story):
                begin, end = self.spell(line)
                for window, verdict in enumerate(verdicts[line], first):
                    if begin + SETTLING <= window < end and verdict != "A" or not begin <= window < end + SETTLING and verdict == "A":
                        wrong.add(line)
            shown = min(wrong, default=f"L{STORIES.index(story) * PORT_LINES}")
            runs = " ".join(mark + str(len(list(same))) for mark, same in itertools.groupby(verdicts[shown]))
            self.expect(not wrong, f"{when}: {story}: {shown} reads {runs}")

    def check_pages(self) -> None:
        heard: dict[str, list[Any]] = {}
        for message in self.pager.messages:
            story = self.c.ask("incidents/" + number)["place"].get("region") if (number := message.fields.get("incident")) else None
            heard.setdefault(story or "the cluster", []).append(message)
        for story, messages in {name: heard.get(name, []) for name in [*STORIES, *heard]}.items():
            pages = [m for m in messages if m.fields["severity"] == "critical"]
            began, repaired = self.faults.get(story, (0, 0))
            firing = {m.key: m.firing for m in messages}
            right = story == "the cluster" or (sum(m.firing for m in pages) == RINGS[story] and not any(firing.values()) and
                                               (story == "acknowledged" or all(m.firing or m.at > repaired for m in pages)))
            told = [f"{m.fields['severity']} {'fires' if m.firing else 'ends'} {m.at - began:.0f}" for m in messages]
            self.expect(right, f"pages: {story}: {told}")

    def stop_aggregators(self, how: int = signal.SIGTERM) -> None:
        each(lambda who: self.c.kill(who, how), self.c.aggregators)

    def restore(self, backup: Path) -> None:
        self.stop_aggregators()
        for i in self.c.voters:
            shutil.rmtree(self.c.home(i) / "data")
        self.c.cli("restore", backup, self.c.home(1))
        self.c.boot()


def run(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stop", type=float, default=10, help="seconds for which no aggregator runs")
    parser.add_argument("--kill", action="store_true", help="crash the earlier programs, and do not stop them")
    o = parser.parse_args()
    how = signal.SIGKILL if o.kill else signal.SIGTERM
    with AnyRelease(lines=len(LINES), collectors=5, per_line=5, earlier=o.earlier) as c, Pager(c, 1) as pager:
        r, c.aggregator_flags = Run(c, pager, o.seed), pager.flags()
        c.boot()
        for name in c.names:
            c.start(name)
            spawn(c.keep_feeding, name, r.fields)
        for name in "kept", "revoked":
            r.tokens[name] = Client(c)
            r.tokens[name].headers["Authorization"] = "Bearer " + c.cli("admin", "token", name).stdout.strip()
        c.cli("admin", "revoke-token", "revoked")
        c.cli("silence", "--region", "silenced", "--for", "1h", "--reason", "planned work")
        time.sleep(45)
        first = c.now_window()
        # The first releases gather three regions that fail within 30 windows in one incident.
        for together in ("paging", "repaired-before"), ("link-down", "acknowledged"), ("silenced", "repaired-in-the-stop"), ("one-line",):
            r.fail(*together)
            time.sleep(36 if together[1:] else 10)
        c.cli("acknowledge", taken := r.incident("acknowledged")["id"])
        c.cli("note", taken, "a crew is on its way")
        r.repair("repaired-before")
        time.sleep(25)
        r.remember_windows(first - 20, c.now_window() - 12)
        before = r.peoples_work()
        c.cli("backup", old_backup := c.dir / "old.backup")

        r.stop_aggregators(how)
        r.fail("fails-in-the-stop")
        r.repair("repaired-in-the-stop")
        time.sleep(o.stop)
        c.programs = dict.fromkeys(c.programs, BINARY)
        c.boot()
        r.fail("fails-among-old-collectors")
        time.sleep(30)
        r.check_stored("new aggregators")
        for n, name in enumerate(c.names):
            c.kill(name, how)
            c.start(name)
            if n == 1:
                r.fail("fails-half-way")
            time.sleep(8)
        time.sleep(20)
        after = r.peoples_work()
        r.expect(after == before, "incidents, acknowledgements, notes and silences are kept" + (f"\n{before}\n{after}" if after != before else ""))
        r.check_stored("new collectors")
        c.cli("backup", new_backup := c.dir / "new.backup")
        r.repair(*(story for story in STORIES if story != "silenced"))
        until("the incidents' end", lambda: all(r.incident(story)["state"] == "resolved" for story in STORIES if RINGS[story]), 90, 2)
        time.sleep(25)
        r.check_verdicts("upgrade", first, c.now_window() - 12)
        r.check_pages()

        for backup in new_backup, old_backup:
            r.restore(backup)
            resumed = c.now_window() + 6  # The windows until just after a restore are gone.
            time.sleep(30)
            r.check_stored(backup.name)
            r.check_verdicts(backup.name, resumed, c.now_window() - 12)
        return r.broken


if __name__ == "__main__":
    main(run)
