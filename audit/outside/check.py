#!/usr/bin/env python3
"""Judges a record of load.py: check.py OUT [EXAMPLES]. Exits 1 if a promise is broken.

Each rule is named by its numbers in the list of promises. A NOTE is a known or allowed cost.
"""
from __future__ import annotations

import bisect
import csv
import hashlib
import io
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from liar import METRIC
from rig import alerting
from world import FAULTY_DBM, HEALTHY_DBM, SURE, World

Json = dict[str, Any]
OUTAGES = ("most", "aggregators", "all", "mergers", "stall")


def digest(head: str, answer: Json, lines: Iterable[str]) -> str:
    rows = [f"{len(a['line'])} {a['line']} {a['e']}" for a in answer["alerts"]] + [f"{len(line)} {line}" for line in lines]
    return hashlib.sha256("".join(row + "\n" for row in [head, *rows]).encode()).hexdigest()


class Checker:
    def __init__(self, folder: Path) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for row in (folder / "record.jsonl").read_text().split("\n")[:-1]:
            event = json.loads(row)
            self.events[event["kind"]].append(event)
        self.setup, self.end = self.events["setup"][0], self.events["end"][0]
        self.o, self.roles = self.setup["options"], self.setup["roles"]
        self.world = World(self.o["seed"], self.setup["first"], self.o["window"])
        self.windows, self.majority = range(self.setup["first"], self.end["last"] + 1), self.o["per_line"] // 2 + 1
        self.horizon = max(300, 90 * self.o["window"])
        self.text: dict[str, str] = {body["sha"]: body["text"] for body in self.events["body"]}
        self.parsed: dict[str, Json] = {}
        self.committee = {line: c for c in self.setup["committees"] for line in c["lines"] if line[-1] != "9"}
        self.faults = [f | {"end": healed["t"]} for f, healed in zip(self.events["fault"], self.events["healed"], strict=True)]
        self.faults += [{"group": "stall", "how": "", "nodes": list(self.roles), "t": s["began"], "end": s["t"]}
                        for s in self.events["stall"]]
        self.found: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.first: dict[tuple[int, str], Json] = {}
        self.last_404: dict[tuple[int, str], float] = defaultdict(float)
        self.said = {(e["who"], e["window"]) for e in self.events["report"] + self.events["fed"]}

    def expect(self, holds: object, rule: str, *detail: object) -> None:
        self.counts[rule] += 1
        if not holds:
            self.found[rule].append(" ".join(self.story(d) if isinstance(d, int) and d in self.windows else str(d) for d in detail))

    def body(self, read: Json) -> Json:
        if read["sha"] not in self.parsed:
            self.parsed[read["sha"]] = json.loads(self.text[read["sha"]])
        return self.parsed[read["sha"]]

    def answers(self, pattern: str) -> Iterator[tuple[Json, Json]]:
        return ((r, self.body(r)) for r in self.events["read"] if r["code"] == 200 and re.match(pattern, r["path"]))

    def get(self, window: int, part: str = "") -> Json:
        return self.body(self.first[window, part])

    def close(self, window: int) -> float:
        return float((window + 1) * self.o["window"] + self.o["lag"])

    def near(self, window: int, before: float, after: float) -> list[Json]:
        return [f for f in self.faults if f["t"] <= self.close(window) + after and f["end"] >= self.close(window) - before]

    def story(self, window: int) -> str:
        at = self.close(window)
        return f"{window} " + str([f"{f['group']}:{f['how']} {f['t'] - at:.1f}..{f['end'] - at:.1f}" for f in self.near(window, 25, 25)])

    def states(self, window: int) -> dict[str, str]:
        alerts = alerting(self.get(window)) | alerting(self.get(window, "/late"))
        return dict.fromkeys(self.get(window, "/blind")["lines"], "blind") | dict.fromkeys(alerts, "alert")

    def check_reads(self) -> None:
        reads = []
        for r in sorted(self.events["read"], key=lambda r: float(r["ended"])):
            allowed = {"evidence": [410], "graph": [429]}.get(r["path"].split("?")[0], [])
            self.expect(r["code"] in (200, 404, 503, 0, -1, *allowed), "A3 statuses", r["path"], self.text[r["sha"]])
            match = re.fullmatch(r"windows/(\d+|latest)(/[a-z]+|)", r["path"].split("?")[0])
            if match and (r["code"] == 200 or (r["code"] == 404 and match[1] != "latest")):
                key = (self.body(r)["window"] if match[1] == "latest" else int(match[1]), match[2])
                reads.append((r, *key))
                if r["code"] == 404:
                    self.last_404[key] = max(self.last_404[key], r["began"])
                else:
                    self.expect(self.first.setdefault(key, r)["sha"] == r["sha"], "B1 A2 C6 decided once", r)
                    self.expect(r["ended"] > self.close(key[0]) - 1, "C17 not before its close", r)
        for key, r in self.first.items():
            self.expect(self.last_404[key] < r["ended"], "A3 no 404 after an answer", r)
        for wanted in ("", "/set"):
            seen = [(r["ended"], w) for r, w, part in reads if r["code"] == 200 and part in (wanted, "")]
            newest = [0, *itertools.accumulate((w for _, w in seen), max)]
            for r, w, part in reads:
                if part == wanted and (r["code"] == 404 or "latest" in r["path"]):
                    self.expect(w - (r["code"] == 404) >= newest[bisect.bisect(seen, (r["began"], 0))], "B2 A2 in order", r)

    def check_window(self, w: int) -> None:
        record, alerts, late, blind = (self.get(w, part) for part in ("", "/set", "/late", "/blind"))
        undecided = self.get(w, "/undecided")["lines"]
        fields = ("window", "epoch", "status", "latency_ms", "alert_count", "blind_lines", "degraded_lines")
        head = f"quorvet-window/1 {self.setup['cluster']} {record['previous']}\n" + " ".join(str(record[f]) for f in fields)
        self.expect(record["digest"] == digest(head, record, [] if blind["all"] else blind["lines"]), "A4 digest", w)
        self.expect(w == self.windows[0] or self.get(w - 1)["digest"] == record["previous"], "A4 chain", w)
        head = (f"quorvet-late/1 {self.setup['cluster']} {late['previous']}\n"
                f"{w} {late['status']} {json.dumps(late['complete'])} {late['alert_count']} {len(undecided)}")
        self.expect(not undecided or late["digest"] == digest(head, late, undecided), "A4 late digest", w)
        self.expect(alerts["alerts"] == record["alerts"] and alerting(late) <= set(undecided) <= set(blind["lines"])
                    and alerting(alerts).isdisjoint(blind["lines"]), "C2 the lists agree", w)
        if record["status"] == "published":
            self.expect(record["latency_ms"] <= 15000 and self.last_404[w, "/set"] < self.close(w) + 15, "B4 on time", w)
        if not any(f["group"] in OUTAGES or len(f["nodes"]) > 3 for f in self.near(w, 20, 15)):
            self.expect(record["latency_ms"] < 3000, "C3 C4 C5 C7 C17 no waiting", record["latency_ms"], w)
            self.expect(late["status"] == "published", "NOTE a late list is deferred with most voters up", w)

    def check_late_so_far(self) -> None:
        earlier = defaultdict(list)
        for r, body in self.answers(r"windows/\d+/late/so-far"):
            if (w := int(r["path"].split("/")[1])) in self.windows:
                late, have = self.get(w, "/late"), alerting(body)
                earlier[w].append((r["ended"], have))
                self.expect(all(old <= have for at, old in earlier[w] if at < r["began"])
                            and all(alert in late["alerts"] for alert in body["alerts"]), "A2 so-far only grows", r)
                if late["status"] == "published" and r["began"] > self.close(w) + 15:
                    self.expect(have == alerting(late), "C16 a late list on time", w)

    def excused(self, w: int, honest: list[str]) -> bool:
        """Whether a fault of an honest member may have cost its report (C8, and the known K3 and K4)."""
        until = 10 if self.get(w, "/late")["status"] == "published" else self.horizon
        return any(set(f["nodes"]) & set(honest) and f["how"] != "clock" for f in self.near(w, 3, 10)) or any(
            set(f["nodes"]) & set(honest) and f["how"] in ("power", "stop", "wipe", "rollback") for f in self.near(w, 0, until))

    def check_line(self, line: str, w: int, state: str) -> None:
        kind, honest = self.committee[line]["kind"], self.committee[line]["honest"]
        world, heard = self.world, sum((name, w) in self.said for name in honest) >= self.majority
        record = self.get(w)
        if record["blind_lines"] and not self.get(w, "/set")["undecided_lines"] and record["latency_ms"] > 1000 * self.horizon:
            self.expect(state == "blind" and not self.get(w, "/late")["complete"], "C12 beyond the horizon", line, w)
            return
        lately = range(w - math.ceil(30 / self.o["window"]), w + 1)
        if line[-1] not in "357" and kind != "json":
            self.expect(state != "alert", f"B8 D1 G2 a healthy {kind} line does not alert", line, w)
        elif kind == "probed" and all(world.down(kind, line, v) for v in lately):
            self.expect(state != "healthy", "G4 a dead line never reads healthy", line, w)
            self.expect(state == "alert", "NOTE a dead probed line is only blind", line, w)
        elif kind != "probed" and world.down(kind, line, w) and heard:
            self.expect(state != "healthy", "C2 a clear fault never reads healthy", line, w)
            if not self.excused(w, honest):
                self.expect(state == "alert", f"C1 C9 C10 C14 a clear {kind} fault alerts", line, self.get(w, "/late")["complete"], w)
        elif all(world.dim(kind, line, v) for v in range(w - 4, w + 1)):
            self.expect(state != "healthy", "D4 D8 D11 D13 lost light never reads healthy", line, w)
            self.expect(state == "alert" or not heard, "NOTE lost light is only blind", line, w)
        elif world.weak(kind, line, w) and heard and max(world.p(name, line, w) for name in honest) < SURE:
            unranked = self.get(w)["status"] == "deferred" and self.get(w, "/blind")["all"]
            rule = "C10 a missed window has its weak faults" if unranked else "NOTE a set lacks a weak fault"
            self.expect(state == "alert", rule, line, state, w)

    def check_lines(self) -> None:
        states, shares = {w: self.states(w) for w in self.windows}, []
        for w in self.windows:
            for line in self.committee:
                self.check_line(line, w, states[w].get(line, "healthy"))
            true = [self.world.faulty(c["kind"], line, w) for line, c in self.committee.items() if states[w].get(line) == "alert"]
            shares.append(true.count(False) / max(1, len(true)))
        print(f"mean false share {sum(shares) / len(shares):.4f}, counting alerts that outlast a repair")
        if len(shares) >= 200:
            self.expect(sum(shares) <= 0.05 * len(shares), "B3 false alerts")
        for _, body in self.answers("history"):
            if (line := body["place"]["line"]) in self.committee:
                told = {w: s["state"] for s in body["items"] for w in self.windows if s["from_window"] <= w <= s["through_window"]}
                for w in self.windows:
                    self.expect(told.get(w) == states[w].get(line), "A9 history", line, told.get(w), w)
        for _, body in self.answers("report"):
            for row in (row for row in body["items"] if row["place"]["line"] in self.committee.keys() - {"L0"}):
                spent = Counter(states[w].get(row["place"]["line"]) for w in self.windows)
                self.expect([row[f"{name}_seconds"] / self.o["window"] for name in ("faulty", "unmeasured", "healthy")]
                            == [spent["alert"], spent["blind"], spent[None]], "I13 report", row, spent)
        for r, body in self.answers(r"incidents\?line="):
            if (line := re.split("[=&]", r["path"])[1])[-1] == "7" and any(s.get(line) == "alert" for s in states.values()):
                self.expect(body["items"], "I1 I10 a clear fault is in an incident", line)

    def check_views(self) -> None:
        for _, body in self.answers("evidence"):
            line, w = body["line"], body["window"]
            for said in body["testimonies"]:
                if self.roles[said["collector"]] == "json" and said["verdict"] != "missing":
                    p = self.world.p(said["collector"], line, w)
                    self.expect((said["collector"], w) in self.said and (p <= said["p"] <= 1.002 * p if "p" in said else p > 1e-4),
                                "B5 evidence is what was sent", said, p, w)
            if "metric" in body:
                self.expect(body["metric"] != "invented" and body["expected"] != 99 and body["value"] not in (7, 1e30, -1e30),
                            "I9 a reason is an honest one", line, body["why"], w)
        for _, body in self.answers("graph"):
            for series in body["series"]:
                self.expect(series["metric"] != "invented", "I12 liars add no metric", body["line"])
                least = (FAULTY_DBM if body["line"][-1] == "5" else HEALTHY_DBM) - 0.11
                for point in series["points"] if series["metric"] == METRIC else []:
                    self.expect(point["value"]["max"] >= least and point["value"]["min"] <= HEALTHY_DBM + 0.11,
                                "I12 a graph holds an honest value", body["line"], point)
        for r, body in self.answers("suspects"):
            framed = [s for s in body["items"] if self.roles[s["collector"]] != "liar" and s["behaviour"] != "withholding"]
            self.expect(not framed, "NOTE I11 an honest collector is suspected of lying", framed[:1], int(r["t"] / self.o["window"]))
        for r in self.events["read"]:
            if r["path"] == "collectors?format=csv" and r["code"] == 200:
                rows = list(csv.reader(io.StringIO(self.text[r["sha"]])))
                bad = [cell for row in rows for cell in row if cell.startswith("=") or not cell.isprintable()]
                self.expect(not bad and len(rows) == 1 + len(self.roles), "A13 the fleet's list is whole and safe", bad)

    def check_changes(self) -> None:
        numbered: dict[int, Json] = {}
        for r, body in self.answers("events"):
            for seq, event in enumerate(body["items"], 1 + int(re.findall(r"after=(\d+)", r["path"])[0])):
                self.expect(event["seq"] == seq and numbered.setdefault(seq, event) == event, "A5 events", event)
        inventory, codes = {f"L{n}" for n in range(self.o["lines"])}, {}
        for change in self.events["change"]:
            body = change["body"]
            if change["path"] != "inventory":
                codes[body.get("reason") or body["text"]] = change["code"]
            elif change["code"] == 200:
                inventory = inventory - set(body["retire"]) | {row["line"] for row in body["put"]}
            self.expect(change["code"] in (200, 404, 0, -1, 503, 504), "NOTE a change was refused", change)
        for _, body in self.answers("inventory"):
            self.expect({item["line"] for item in body["items"]} == inventory, "P9 edits")
        for _, body in self.answers("silences"):
            self.expect(sorted(s["reason"] for s in body["items"]) == sorted(
                name for name, code in codes.items() if code == 200 and name.startswith("silence")), "A6 silences are made once")
        for text in (text for text in codes if text.startswith("note")):
            noted = Counter(event["incident"] for event in numbered.values() if event["type"] == "noted" and text in event["text"])
            made = max(noted.values(), default=0)  # A merged incident's note goes to its heir too.
            self.expect(made == (codes[text] == 200), "A6 notes are made once", text, made, codes[text])

    def run(self, examples: int) -> bool:
        self.check_reads()
        for w in self.windows:
            self.check_window(w)
        self.check_late_so_far()
        self.check_lines()
        self.check_views()
        self.check_changes()
        self.expect(not self.end["verify"] and not self.end["dead"], "A4 verify passes, and no process died", self.end)
        self.expect("granted" not in self.end.get("renewals", {}), "S7 forged renewals are refused")
        print(f"{len(self.windows)} windows,", {kind: len(self.events[kind]) for kind in ("fault", "read", "change", "stall")},
              sum(self.end["lies"].values()), "lying frames")
        print("held:", {rule: count for rule, count in sorted(self.counts.items()) if rule not in self.found})
        for rule, details in sorted(self.found.items()):
            title = f"{'' if rule.startswith('NOTE') else 'BROKEN '}{rule}: {len(details)} of {self.counts[rule]}"
            print(title, *(detail[:400] for detail in details[::math.ceil(len(details) / examples)]), sep="\n    ")
        return any(not rule.startswith("NOTE") for rule in self.found)


if __name__ == "__main__":
    sys.exit(Checker(Path(sys.argv[1])).run(int(sys.argv[2]) if sys.argv[2:] else 4))
