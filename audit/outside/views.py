#!/usr/bin/env python3
"""Runs edits, silences and faults, and then works out every view again from the windows, for every voter."""
from __future__ import annotations

import argparse
import csv
import json
import random
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime, timezone
from functools import partial
from typing import Any
from urllib.parse import urlencode

from rig import BINARY, Client, Cluster, alerting, each, keep_reporting, main, spawn

Place = tuple[str, str, str]
LEVELS, KINDS = ("region", "node", "port", "line"), ("healthy", "faulty", "unmeasured", "silenced")
NAMES = [f"L{n}" for n in range(0, 70, 4)] + ["a b/c?d#e%f", "=1+1", "'quoted", 'x,"y"', "Køge 線", "-7", "+4791", "<b>&amp;\\"]
TIMELESS = {"start": "", "end": ""}  # Go writes them without trailing zeros.
FOLLOWERS = {"windows": "alerts --json", "late": "alerts --late --json", "rows": "alerts --late --csv", "events": "events --json"}


def stamp(ms: int) -> str:
    return datetime.fromtimestamp(ms // 1000, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S") + f".{ms % 1000:03}Z"


def millis(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


@dataclass
class Window:
    lines: dict[str, Place]
    record: Any = None  # None if a restore lost it.
    late: set[str] = field(default_factory=set)
    blind: set[str] = field(default_factory=set)
    undecided: set[str] = field(default_factory=set)

    def state(self, line: str) -> str:
        if line not in self.lines:
            return "unwatched"
        if not self.record:
            return "blind"
        lists = {"alert": alerting(self.record), "late": self.late, "undecided": self.undecided, "blind": self.blind}
        return next((name for name, lines in lists.items() if line in lines), "")


class Run:
    def __init__(self, c: Cluster, seed: int) -> None:
        self.c, self.seed, self.random, self.ms = c, seed, random.Random(seed), round(c.window * 1000)
        self.broken: Counter[str] = Counter()
        self.windows: dict[int, Window] = {}
        self.calm_since = time.time() + 5
        self.inventories = {1: self.inventory()}

    def pages(self, node: int, path: str, **query: object) -> list[Any]:
        items: list[Any] = []
        while True:
            page = self.get(node, path, **query)
            items += page["items"]
            if not page.get("next"):
                return items
            query["cursor"] = page["next"]

    def get(self, voter: int, path: str, /, **query: object) -> Any:
        """Returns None for what is gone. A voter of -1 is any."""
        path += "?" + urlencode(query)
        if voter < 0:
            return self.c.ask(path)
        for _ in range(50):
            if (answer := self.c.operator.call(voter, path, timeout=10)).code in (200, 410):
                return answer.json if answer.code == 200 else None
            time.sleep(0.2)
        raise RuntimeError(f"{path}: {answer}")

    def inventory(self) -> dict[str, Place]:
        return {i["line"]: (i.get("region", ""), i.get("node", ""), i.get("port", "")) for i in self.pages(-1, "inventory")}

    def content(self, name: str, window: int, lines: list[str]) -> dict[str, Any]:
        draws = {line: random.Random(f"{self.seed} {line} {window // 5}").random() for line in lines}
        return {"p": {line: 1e-13 for line in lines if draws[line] < 0.08}, "no_data": [line for line in lines if draws[line] > 0.96]}

    def edit(self) -> None:
        lines, (a, b) = self.inventory(), self.random.sample(NAMES, 2)
        place = {"region": self.random.choice(["north", "south", ""]), "node": self.random.choice(["n0", "n1", "=x y", ""]),
                 "port": self.random.choice(["p0", "1/2", ""])}
        result = self.c.ask("inventory", {"put": [{"line": a} | place], "retire": [b] * (b in lines), "accept_risks": True}, "PATCH")
        if (now := self.inventory()) != lines:  # The answer to a repeat names no epoch.
            self.inventories[result.get("epoch", max(self.inventories) + 1)] = now

    def silence(self) -> None:
        line, place = self.random.choice(list(self.inventory().items()))
        named = {level: name or "-" for level, name in zip(LEVELS, (*place, line)) if self.random.random() < 0.5}
        self.c.operator.call(0, "silences", {"place": named, "everything": not named, "seconds": self.random.randint(1, 30), "reason": "work"})
        for silence in self.pages(-1, "silences"):
            if self.random.random() < 0.15:
                self.c.operator.call(0, f"silences/{silence['id']}/lift", {})
            elif self.random.random() < 0.15:
                self.c.operator.call(0, "silences", {"place": silence["place"], "seconds": 20, "reason": "work"})

    def work(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            self.random.choice([self.edit, self.edit, self.silence])()
            time.sleep(1)

    def fault(self, kind: str) -> None:
        c = self.c
        print(c.now_window(), kind, flush=True)
        if kind == "cut":
            c.muted = set() if c.muted else set(self.random.choice(c.committees())[:self.random.choice([2, 3])])
        elif kind == "restore":
            c.cli("backup", c.dir / "backup")
            kept = self.inventory()
            self.work(4)
            each(c.kill, c.voters)
            each(lambda i: c.replace_disk(i, None), c.voters)
            c.cli("restore", c.dir / "backup", c.home(0))
            c.boot()
            self.same("restored inventory", "", self.inventory(), kept)
            time.sleep(5)
            self.inventories[c.ask("windows/latest")["epoch"]] = kept
        else:
            down = self.random.sample(c.voters, 1 if kind == "one" else 2)
            each(c.kill, down)
            time.sleep(self.random.choice([2, 10, 25]))
            each(c.start, down)
            c.await_voters()

    def same(self, rule: str, where: object, got: Any, want: Any) -> None:
        if got != want:
            self.broken[rule] += 1
            if isinstance(got, dict) and isinstance(want, dict):
                got, want = ({k: v for k, v in a.items() if b.get(k) != v} for a, b in [(got, want), (want, got)])
            if self.broken[rule] <= 3:
                print(f"BROKEN {rule} {where}:\n  got  {got!s:.300}\n  want {want!s:.300}", flush=True)

    def read(self, first: int, last: int) -> None:
        for n in range(first, last + 1):
            node, path = n % 3, f"windows/{n}"
            if not (record := self.get(node, path)):
                self.windows[n] = Window(self.windows[n - 1].lines)
                continue
            lines = self.inventories[max(epoch for epoch in self.inventories if epoch <= record["epoch"])]
            w = self.windows[n] = Window(lines, record)
            w.blind, w.undecided = (set(self.get(node, f"{path}/{part}")["lines"]) for part in ("blind", "undecided"))
            while not (self.get(node, f"{path}/late/addendum") or {"final": True})["final"]:
                time.sleep(1)
            for part in ("so-far", "addendum"):
                w.late |= alerting(self.get(node, f"{path}/late/{part}") or {"alerts": []})
            self.same("nested lists", n, w.late <= w.undecided <= w.blind <= set(lines) - alerting(record), True)
            listed = sorted((i["line"], i["state"]) for i in self.pages((n + 1) % 3, f"{path}/lines", limit=25))
            self.same("lines", n, listed, sorted((line, w.state(line)) for line in lines if w.state(line)))

    def check_lists(self, node: int, period: dict[str, str]) -> None:
        listed = {i["window"]: (i["digest"], i.get("late_alerts", 0)) for i in self.pages(node, "windows", late=True, **period)}
        self.same("windows", node, listed, {n: (w.record["digest"], len(w.late)) for n, w in self.windows.items() if w.record})
        for line in {line for w in self.windows.values() for line in w.lines}:
            spells = self.pages(node, "history", line=line, limit=self.random.choice([7, 100]), **period)
            got = {n: "late" if s.get("late") else "undecided" if s.get("undecided") else s["state"]
                   for s in spells for n in range(s["from_window"], s["through_window"] + 1)}
            self.same("history", (node, line), got, {n: w.state(line) for n, w in self.windows.items() if w.state(line)})

    def check_report(self, node: int, start: int, end: int) -> None:
        silences = [(s["place"], max(millis(s["from"]), millis(s["created"]["at"])), min(millis(s["until"]), millis(s.get("lifted", {}).get("at", s["until"]))))
                    for s in self.pages(node, "silences", all=True)]
        numbers = range(start // self.ms, (end - 1) // self.ms + 1)
        places = {line: place for n in reversed(numbers) for line, place in self.windows[n].lines.items()}
        times: Counter[tuple[str, ...]] = Counter()
        for n in numbers:
            w, a, b = self.windows[n], max(start, n * self.ms), min(end, (n + 1) * self.ms)
            places |= w.lines
            cuts = sorted({a, b} | {t for _, *span in silences for t in span if a < t < b})
            for x, y in zip(cuts, cuts[1:]):
                held = [named for named, since, until in silences if since <= x < until]
                for line, place in places.items():
                    kind = {"": "healthy", "alert": "faulty", "late": "faulty"}.get(w.state(line), "unmeasured")
                    if any(all(named.get(k, v or "-") == (v or "-") for k, v in zip(LEVELS, (*place, line))) for named in held):
                        kind = "silenced"
                    times[kind, *place, line] += y - x
        for depth, by in enumerate(LEVELS, 1):
            row = self.random.choice(list(times))
            within = {k: v or "-" for k, v in zip(LEVELS[:max(depth, 3)], row[1:]) if self.random.random() < 0.2}
            want: Counter[tuple[str, ...]] = Counter()
            for row, ms in times.items():
                if all(within.get(k, v or "-") == (v or "-") for k, v in zip(LEVELS, row[1:])):
                    want[row[:depth + 1]] += ms
            items = self.get(node, "report", by=by, limit=10000, **within, **{"from": stamp(start), "to": stamp(end)})["items"]
            got = {(kind, *(i["place"].get(k, "") for k in LEVELS[:depth])): round(1000 * i[kind + "_seconds"])
                   for i in items for kind in KINDS if i[kind + "_seconds"]}
            self.same("report", (node, by, within, start, end), got, dict(want))

    def check_followers(self) -> None:
        texts = {name: (self.c.dir / f"{name}.out").read_text().splitlines() for name in FOLLOWERS}
        records = [json.loads(text) for text in texts["windows"]]
        numbers = [r["window"] for r in records]
        self.same("followed in order", "", numbers, sorted(set(numbers)))
        followed, lists = dict(zip(numbers, records)), [json.loads(text) for text in texts["late"]]
        rows = [(int(r["window"]), r["line"][1:] if r["line"][:2] in ("'=", "'-", "'+") else r["line"]) for r in csv.DictReader(texts["rows"])]
        self.same("rows once", "", [row for row, n in Counter(rows).items() if n > 1], [])
        self.same("lists once", "", [w for w, n in Counter(i["window"] for i in lists if not i.get("open")).items() if n > 1], [])
        late = {(n, line) for n, w in self.windows.items() for line in w.late}
        self.same("followed rows", "", late - set(rows), set())
        self.same("followed late", "", late - {(i["window"], line) for i in lists for line in alerting(i)}, set())
        for n, w in self.windows.items():
            if w.record:
                self.same("followed", n, followed.get(n, {}) | TIMELESS, w.record | TIMELESS)
        events = [json.loads(text) for text in texts["events"]]
        self.same("events in order", "", [e["seq"] for e in events], sorted({e["seq"] for e in events}))
        for node in self.c.voters:
            kept = [e for e in self.get(node, "events", limit=10000)["items"] if e["seq"] <= events[-1]["seq"]]
            self.same("followed events", node, [e for e in kept if e not in events], [])
        print(f"{len(self.windows)} windows, {len(late)} late alerts, {sum(bool(i.get('addendum')) for i in lists)} parts of addenda, {len(events)} events")

    def watch_network(self, seen: list[Any]) -> None:
        reader = Client(self.c, "reader")
        while not self.c.over:
            if (answer := reader.call(random.choice(self.c.voters), "network")).code == 200:
                seen.append(answer.json)
            time.sleep(0.3)

    def browse(self) -> None:
        """No command may fail, unless aggregators are down."""
        while not self.c.over:
            words = random.choice(["verify", "report --by line", "history L1", "graph L1", "windows --since 1d", "network", "alerts",
                                   "evidence L1", "incidents --state all --worst", "incidents --search n1", "activity", "inventory export"])
            began, done = time.time(), self.c.cli(*words.split(), check=False)
            if began > self.calm_since and not self.c.over and "may have sent none" not in done.stderr:
                self.same(words, self.c.now_window(), done.returncode and done.stderr + done.stdout, 0)
            time.sleep(0.2)

    def check_incidents(self, node: int) -> None:
        """The other voters must be down, so that nothing changes."""
        incidents = self.pages(node, "incidents", stale=True, limit=7)
        ids, having = sorted(i["id"] for i in incidents), dict[str, set[int]]()
        self.same("worst first", "", sorted(i["id"] for i in self.pages(node, "incidents", stale=True, limit=7, order="worst")), ids)
        for i in incidents:
            lines = self.pages(node, f"incidents/{i['id']}/lines", stale=True, limit=9)
            self.same("affected", i, sum(line["affected"] for line in lines), i["lines"])
            self.same("each line once", i, len({line["line"] for line in lines}), len(lines))
            for by in LEVELS[:3]:
                rows = self.pages(node, f"incidents/{i['id']}/places", stale=True, by=by, limit=3)
                self.same("places", (by, i), [sum(r[k] for r in rows) for k in ("lines", "ever_lines")], [i["lines"], len(lines)])
                self.same("sizes", (by, i["id"]), [r for r in rows if r["lines"] > r["total_lines"]], [])
            for line in lines:
                having.setdefault(line["line"], set()).add(i["id"])
        for name, wanted in having.items():
            for key in ("line", "search"):
                self.same("incidents by " + key, name, {i["id"] for i in self.pages(node, "incidents", stale=True, **{key: name})}, wanted)

    def check_network(self, glance: Any) -> None:
        if (w := self.windows.get(glance["window"])) and w.record:
            got = {i["place"]["region"]: (i["total_lines"], i["faulty_lines"] + i["blind_lines"]) for i in glance["items"]}
            sizes, troubled = Counter(p[0] or "-" for p in w.lines.values()), Counter(p[0] or "-" for line, p in w.lines.items() if w.state(line))
            self.same("network", glance["window"], got, {region: (size, troubled[region]) for region, size in sizes.items()})


def test(_: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--faults", default="cut,cut,one,most,restore")
    parser.add_argument("--retain", help="such as 100s")
    options = parser.parse_args()
    with Cluster(3, collectors=6, window=0.5) as c:
        c.boot()
        run, glances = Run(c, options.seed), list[Any]()
        for name in c.names:
            spawn(keep_reporting, c, name, partial(run.content, name))
        for name, words in FOLLOWERS.items():
            with open(c.dir / f"{name}.out", "w") as out:
                c.run_beside(name, [BINARY, *words.split(), "--follow", str(c.fleet), *["--window", "0"] * (name != "events")], out.fileno())
        spawn(run.watch_network, glances)
        spawn(run.browse)
        if options.retain:
            c.cli("admin", "retain", options.retain, "--yes")
        end = time.time() + options.seconds
        while time.time() < end:
            run.work(run.random.uniform(5, 25))
            run.calm_since = float("inf")
            run.fault(run.random.choice(options.faults.split(",")))
            run.calm_since = time.time() + 1
        c.muted = set()
        time.sleep(5)
        c.cli("admin", "retain", "forever")
        status = c.ask("status")
        time.sleep(30)
        first, last = status["first_window"], status["last_window"]
        while not run.get(0, f"windows/{first}"):
            first += 1
        run.read(first, last)
        start, stop = first * run.ms, (last + 1) * run.ms
        for node in c.voters:
            run.check_lists(node, {"from": stamp(start), "to": stamp(stop)})
            for span in [[start, stop]] + [sorted(run.random.sample(range(start, stop), 2)) for _ in range(3)]:
                if run.windows[span[0] // run.ms].record:
                    run.check_report(node, *span)
        run.check_followers()
        for glance in list(glances):
            run.check_network(glance)
        run.same("verify", "", c.cli("verify", check=False).returncode, 0)
        run.calm_since = float("inf")
        each(c.kill, c.voters[1:])
        run.check_incidents(0)
        print(dict(run.broken))
        return bool(run.broken)


if __name__ == "__main__":
    main(test)
