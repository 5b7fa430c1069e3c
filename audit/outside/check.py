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
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from check_annex import AnnexChecker
from check_failures import FailureChecker
from liar import METRIC
from record import ANNEX, OUTAGES, PARTS, Json
from rig import alerting
from world import CALM_START, FAULTY_DBM, HEALTHY_DBM, OFF_DBM, PORT_STEP_DB, SURE

ALPHA = 0.05
GRAPH_SLACK = 0.21  # dB. The noise is up to 0.1, and a point is rounded to 0.2.
OMITTED_AT_ZERO = {"off_lines": 0, "place_alerts": 0}  # by a summary, and not by its window
SAVING = 0.45  # Seconds after a close by which a collector has a clear fault on its disk.


def digest(head: str, answer: Json, lines: Iterable[str]) -> str:
    rows = [f"{len(a['line'])} {a['line']} {a['e']}" for a in answer["alerts"]] + [f"{len(line)} {line}" for line in lines]
    return hashlib.sha256("".join(row + "\n" for row in [head, *rows]).encode()).hexdigest()


class Checker(AnnexChecker, FailureChecker):
    def e_value(self, p: float) -> float:
        """The default calibrator of internal/model/fdr, for a few thousand lines at most. It is good to about a tenth."""
        lines = self.o["lines"]
        diluted, focus, cut = lines * self.majority, 0.955 * lines / 20_000, ALPHA * min(max(1 / lines, 0.02), 0.2)
        even, plain = 0.955 - focus, ALPHA * max(0.001, 1 / lines)
        bands = [(cut, even * ALPHA / diluted / (3 + math.log(cut * diluted / ALPHA)), even),
                 (0.3 * focus * plain, 0.1 * focus * plain, focus), (0.045 / 2020 / diluted, 1e-12, 0.045)]
        return float(sum(share / (1 + math.log(top / floor)) / max(p, floor) for top, floor, share in bands if p <= top))

    def check_strengths(self, w: int) -> None:
        for alert in self.get(w)["alerts"] + self.get(w, "/late")["alerts"]:
            if (committee := self.committee[alert["line"]])["kind"] == "json" and "rotate" not in self.o["faults"]:
                honest = [self.e_value(0.85 * self.world.p(name, alert["line"], w)) for name in committee["honest"]]  # Edits move the cuts.
                self.expect(alert["e"] <= 1.01 * sum(honest) / len(honest), "B5 B8 liars add no strength", alert, honest, w)

    def check_reads(self) -> None:
        reads = []
        for r in sorted(self.events["read"], key=lambda r: float(r["ended"])):
            allowed = {"evidence": [410], "windows": [410], "graph": [429]}.get(re.split("[/?]", r["path"])[0], [])
            self.expect(r["code"] in (200, 404, 503, 0, -1, *allowed), "A3 statuses", r["path"], self.text[r["sha"]])
            match = re.fullmatch(r"windows/(\d+|latest)(/[a-z]+|)", r["path"].split("?")[0])
            if match and match[2] in PARTS + ANNEX and (r["code"] == 200 or (r["code"] == 404 and match[1] != "latest")):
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

    def check_gone(self) -> None:
        for r in self.events["read"]:
            if r["code"] == 410 and (match := re.fullmatch(r"windows/(\d+)(/[a-z]+|)", r["path"])) and match[2] in PARTS + ANNEX:
                w, seen = int(match[1]), self.first.get((int(match[1]), match[2]), {"ended": math.inf})["ended"]
                lost = any(backup < seen and restore < r["ended"] and self.close(w) < restore + 60 for backup, restore in self.restores)
                self.expect(lost or self.expired(w, r["ended"]), "O3 O9 only what is lost or expired is gone", r["path"], w)
                self.expect(self.body(r)["next"] > w, "A3 410 gives the next", r)

    def check_ranking(self, w: int) -> None:
        """Repeats the test of internal/model/fdr/doc.go, for under 5,000 lines. Readers' e-values are up to an eighth too low."""
        values = sorted(max(alert["e"] + 4, alert["e"] * 1.125) for alert in self.get(w)["alerts"])
        healthy = 0.9 * self.o["lines"] - len(values)
        self.expect(all(j / len(values) <= ALPHA * total / (healthy + j) for j, total in enumerate(itertools.accumulate(values), 1)),
                    "B8 a set passes the global test", w)

    def check_window(self, w: int) -> None:
        record, alerts, late, blind = (self.get(w, part) for part in ("", "/set", "/late", "/blind"))
        undecided = self.get(w, "/undecided")["lines"]
        fields = ("window", "epoch", "status", "latency_ms", "alert_count", "blind_lines", "degraded_lines")
        head = f"quorvet-window/1 {self.setup['cluster']} {record['previous']}\n" + " ".join(str(record[f]) for f in fields)
        self.expect(record["digest"] == digest(head, record, [] if blind["all"] else blind["lines"]), "A4 digest", w)
        self.expect((w - 1, "") not in self.first or self.get(w - 1)["digest"] == record["previous"], "A4 chain", w)
        head = (f"quorvet-late/1 {self.setup['cluster']} {late['previous']}\n"
                f"{w} {late['status']} {json.dumps(late['complete'])} {late['alert_count']} {len(undecided)}")
        self.expect(not undecided or late["digest"] == digest(head, late, undecided), "A4 late digest", w)
        self.expect(alerts["alerts"] == record["alerts"] and alerting(late) | self.addenda[w] <= set(undecided) <= set(blind["lines"])
                    and alerting(alerts).isdisjoint(blind["lines"]), "C2 the lists agree", w)
        self.expect(not (late["complete"] and self.addenda[w]), "C2 a complete list has no addendum", w)
        if record["status"] == "published":
            self.expect(record["latency_ms"] <= 15000 and self.last_404[w, "/set"] < self.close(w) + 15, "B4 on time", w)
        if not any(f["group"] in (*OUTAGES, "committee") or len(f["nodes"]) > 3 for f in self.near(w, 20, 15)):
            self.expect(record["latency_ms"] < 3000, "C3 C4 C5 C7 C17 no waiting", record["latency_ms"], w)
            self.expect(late["status"] == "published", "NOTE a late list is deferred with most voters up", w)

    def check_late_so_far(self) -> None:
        earlier = defaultdict(list)
        for r, body in self.answers(r"windows/\d+/late/so-far"):
            w, have = body["window"], alerting(body)
            earlier[w].append((r["ended"], have))
            self.expect(all(old <= have for at, old in earlier[w] if at < r["began"] and not self.undone(at, r["ended"])),
                        "A2 O3 so-far only grows", r)
            if (w, "/late") in self.first:
                late = self.get(w, "/late")
                self.expect(all(alert in late["alerts"] for alert in body["alerts"]), "A2 the final list has them all", r)
                if late["status"] == "published" and r["began"] > self.close(w) + 15:
                    self.expect(have == alerting(late), "C16 a late list on time", w)

    def check_addenda(self) -> None:
        earlier = defaultdict(list)
        for r, body in self.answers(r"windows/\d+/late/addendum"):
            earlier[body["window"]].append((r["ended"], body))
            for at, old in earlier[body["window"]]:
                if at < r["began"] and not self.undone(at, r["ended"]):
                    self.expect(old == body if old["final"] else all(a in body["alerts"] for a in old["alerts"]),
                                "A2 an addendum only grows, until it is final", r, old)

    def excused(self, w: int, honest: list[str]) -> bool:
        """Whether a fault of an honest member may have cost its report (C8)."""
        back = max((f["end"] for f in self.near(w, 3, 11)), default=0) + 15
        in_time = back < self.close(w) + self.horizon and not any(self.close(w) < restore and backup < back for backup, restore in self.restores)
        harmless = ("clock", "cut", "lossy", "full", "freeze") if in_time and self.kept(w) else ("clock",)
        saved = self.close(w) + (SAVING if in_time and self.kept(w) else 11)
        return any(set(f["nodes"]) & set(honest) and f["how"] not in harmless and (f["t"] < saved or f["how"] == "quarantine")
                   for f in self.near(w, 3 + self.o["lag"], 11)) or any(
            set(f["nodes"]) & set(honest) and f["how"] in ("wipe", "rollback") for f in self.near(w, 0, self.horizon))

    def not_cut_off(self, line: str, w: int, honest: list[str]) -> set[str]:
        """Returns the members whose samples no fault of a relay may have cost."""
        shares = self.committee[line].get("relays", {})
        return set(honest).difference(*(share for relay, share in shares.items() if self.excused(w, [relay])))

    def heard(self, line: str, w: int) -> bool:
        return bool(sum(line in self.said.get((name, w), ()) for name in self.roles) >= self.majority)

    def starting(self, line: str, w: int) -> int:
        return sum(line in self.queued.get((name, w), ()) for name in self.roles)

    def clearly_alerts(self, line: str, w: int) -> bool:
        """A write whose answer was lost may still have counted. Strengths are rounded down."""
        least = 0.8 * self.e_value(1e-12) / self.majority
        return any(a["line"] == line and a["e"] >= least for a in self.get(w)["alerts"] + self.get(w, "/late")["alerts"])

    def seen_dim(self, line: str, w: int) -> bool:
        """Whether a line has lost light, and most of its committee has had five samples of that.

        Levels are not tested while a link is down. So once that is back, the samples from that time do not count.
        """
        down = partial(self.world.down, kind := self.committee[line]["kind"], line)
        spell = itertools.takewhile(lambda v: self.world.dim(kind, line, v), itertools.count(w, -1))
        fed = (v for v in spell if self.heard(line, v) and (down(w) or not down(v)))
        return len(list(itertools.islice(fed, 5))) == 5

    def check_recovery(self, line: str, w: int, state: str, well: float, lossy: float) -> None:
        """Judges a line that has been well, or lossy, for so many seconds."""
        kind, honest = self.committee[line]["kind"], self.committee[line]["honest"]
        if kind == "fed" and well > 8 * self.o["window"] and all(line in self.said.get((name, w - n), ()) for name in honest for n in range(8)):
            self.expect(state != "alert", "D2 D4 a repaired fed line stops alerting", line, w)
        if kind == "probed" and well > (150 if self.world.loss and line[-1] in "23" else 40):
            self.expect(state != "alert", "D2 G6 a repaired probed line stops alerting", line, w)
        if lossy > 150:
            restarted = any(set(f["nodes"]) & set(honest) for f in self.near(w, 150, 0))
            self.expect(state != "healthy", "NOTE " * restarted + "G5 G8 lasting loss does not read healthy", line, w)
        if kind != "probed" and line[-1] in "01" and well > CALM_START * self.o["window"] and not self.near(w, 45 * self.o["window"], 11):
            self.expect(state != "blind" or line in self.get(w, "/undecided")["lines"], "C2 D5 liars blind no healthy line", line, w)

    def check_lost_light(self) -> None:
        """Collectors that have never failed have no cause to give up on a fault that they have been fed throughout."""
        for c in (c for c in self.setup["committees"] if c["kind"] == "fed" and "rotate" not in self.o["faults"]):
            troubled = min((f["t"] for f in self.faults if set(f["nodes"]) & {*c["honest"], *c["relays"]}), default=math.inf)
            for w in (w for w in self.whole() if self.close(w) + 11 < troubled and not self.near(w, 15, 11)):
                lately, undecided = range(w - 10, w + 1), self.get(w, "/undecided")["lines"]
                for line in (line for line in c["lines"] if all(self.world.dim("fed", line, v) for v in lately) and self.told(c["honest"], line, lately)):
                    self.expect(self.states(w).get(line) == "alert" or line in undecided, "D14 lost light alerts for as long as it lasts", line, w)

    def check_storms_page(self, states: dict[int, dict[str, str]]) -> None:
        for e in self.events["pager"]:
            now = int((e["t"] - self.o["lag"]) / self.o["window"]) - 1
            if e["code"] == 200 and all(w in states for w in range(now - 9, now + 1)) and not any(
                    f["group"] in (*OUTAGES, "committee", "minority", "collectors") for f in self.near(now, 10 + 10 * self.o["window"], 1)):
                down = [line for line, c in self.committee.items() if line[-1] not in "89" and all(
                    states[w].get(line) == "alert" and self.world.down(c["kind"], line, w) for w in range(now - 9, now + 1))]
                live = [i for i in self.body(e)["items"] if i["kind"] == "fault"]
                self.expect(sum(i["lines"] for i in live) >= len(down), "I1 I4 open incidents hold the lines that are down", len(down), now)
                if len(down) > self.o["lines"] / 4:
                    self.expect(any(i["severity"] == "critical" for i in live), "I2 I3 a storm pages", now)

    def must_rank(self, p: float, alerts: int) -> bool:
        """Whether a line whose weakest honest p-value is p may join so many alerts, whatever the liars say."""
        return bool(p < SURE or self.e_value(p) / self.majority * (alerts + 1) > 1.3 * self.o["lines"] / ALPHA)

    def check_line(self, line: str, w: int, state: str, alerts: int) -> None:
        kind, honest = self.committee[line]["kind"], self.committee[line]["honest"]
        if kind != "probed":
            honest = [name for name, role in self.roles.items() if role != "liar" and line in self.said.get((name, w), ())]
        world, heard = self.world, len(honest) >= self.majority
        record = self.get(w)
        if record["blind_lines"] and not self.get(w, "/set")["undecided_lines"] and record["latency_ms"] > 1000 * self.horizon:
            self.expect(state == "blind" and not self.get(w, "/late")["complete"], "C12 beyond the horizon", line, w)
            return
        lately = range(w - math.ceil(30 / self.o["window"]), w + 1)
        if not world.ever_faulty(line) and kind != "json":
            self.expect(state != "alert", f"B8 D1 G2 a healthy {kind} line does not alert", line, w)
        elif kind == "probed" and all(world.down(kind, line, v) for v in lately):
            self.expect(state != "healthy", "G4 a dead line never reads healthy", line, w)
            self.expect(state == "alert", "NOTE a dead probed line is only blind", line, w)
        elif kind != "probed" and world.down(kind, line, w) and heard:
            self.expect(state != "healthy", "C2 a clear fault never reads healthy", line, w)
            if line[-1] == "9":  # A report on a list from before it was last added says nothing of it.
                self.expect(state == "alert", "NOTE an edited line's clear fault is only blind", line, w)
            elif not self.excused(w, honest) and len(self.not_cut_off(line, w, honest)) >= self.majority:
                self.expect(state == "alert", f"C1 C9 C10 C14 a clear {kind} fault alerts", line, self.get(w, "/late")["complete"], w)
        elif kind == "fed" and world.down(kind, line, w) and len(honest) + self.starting(line, w) >= self.majority:
            self.expect(state != "healthy", "C2 a clear fault never reads healthy", line, w)
        elif self.seen_dim(line, w):
            self.expect(state != "healthy", "D4 D8 D11 D13 lost light never reads healthy", line, w)
            self.expect(state == "alert" or not heard, "NOTE lost light is only blind", line, w)
        elif world.weak(kind, line, w) and heard and self.must_rank(max(world.p(name, line, w) for name in honest), alerts):
            unranked = self.get(w)["status"] == "deferred" and self.get(w, "/blind")["all"]
            rule = "C10 a missed window has its weak faults" if unranked else "NOTE a set lacks a weak fault"
            self.expect(state == "alert", rule, line, state, w)

    def check_lines(self) -> None:
        states, shares, unwatched = {w: self.states(w) for w in self.whole()}, [], self.unwatched()
        self.check_storms_page(states)
        for line, c in self.committee.items():
            well = lossy = 0.0
            for w in self.windows:
                well = 0 if self.world.faulty(c["kind"], line, w) else well + self.o["window"]
                lossy = lossy + self.o["window"] if self.world.lossy(c["kind"], line, w) else 0
                if w in states and line[-1] != "9":
                    self.check_recovery(line, w, states[w].get(line, "healthy"), well, lossy)
        for w in states:
            alerts = Counter(states[w].values())["alert"]
            for line in self.committee.keys() - unwatched[w]:
                self.check_line(line, w, states[w].get(line, "healthy"), alerts)
            true = [self.world.faulty(c["kind"], line, w) for line, c in self.committee.items() if states[w].get(line) == "alert"]
            shares.append(true.count(False) / max(1, len(true)))
        print(f"mean false share {sum(shares) / len(shares):.4f}, counting alerts that outlast a repair")
        if len(shares) >= 200:
            self.expect(sum(shares) <= 0.05 * len(shares), "B3 false alerts")
        gone = {int(r["path"].split("/")[1]) for r in self.events["read"] if r["final"] and r["code"] == 410}
        histories = self.histories()
        lasting = {w: self.states(w, lasting=True) for w in states.keys() - gone if self.kept(w)}
        for line, told in histories.items():
            for w in lasting:
                self.expect(lasting[w].get(line) == (None if line in unwatched[w] else told.get(w)), "A9 history", line, told.get(w), w)
        for _, body in self.answers("report") if not self.o["retain"] else []:
            for row in (row for row in body["items"] if row["place"]["line"][-1] != "8"):
                spent = Counter(histories[row["place"]["line"]].get(w) for w in self.windows)
                self.expect([row[f"{name}_seconds"] / self.o["window"] for name in ("faulty", "unmeasured", "off", "healthy")]
                            == [spent["alert"], spent["blind"] + spent["unwatched"], spent["off"], spent[None]], "I13 report", row, spent)
        for r, body in self.answers(r"incidents\?line="):
            if (line := re.split("[=&]", r["path"])[1])[-1] != "9":
                kind = self.committee[line]["kind"]
                clear = [w for w, state in histories[line].items() if state == "alert" and self.world.down(kind, line, w)
                         and (kind == "probed" or self.heard(line, w) or w not in states or self.clearly_alerts(line, w))]
                self.expect(body["items"] or not clear, "I1 I10 a clear fault is in an incident", line, *clear[:1])
                node = {f"{line[:-1]}{n}" for n in range(10)}
                sudden = clear and not any(state == "alert" and w < clear[0] for other in node for w, state in histories[other].items())
                if sudden and any(node <= alerting(self.get(w)) for w in clear[:10] if w in states) and not self.o["people"]:
                    self.expect(any(i["severity"] == "critical" for i in body["items"]), "I2 ten lines page", line, clear[0])
        for _, body in self.answers(r"incidents\?limit") if self.world.once_within else []:
            self.expect(all(i["state"] != "open" for i in body["items"]), "I4 incidents end", [i for i in body["items"] if i["state"] == "open"])

    def check_other_forms(self) -> None:
        whole = set(self.whole())
        listed = [item for _, body in self.answers(r"windows\?") for item in body["items"]]
        for summary in listed + [body for _, body in self.answers(r"windows/\d+/summary")]:
            if (w := summary["window"]) in whole:
                self.expect(all((OMITTED_AT_ZERO | summary)[key] == value for key, value in self.get(w).items() if key not in ("alerts", "start", "end"))
                            and summary.get("late_alerts", 0) <= self.get(w, "/late")["alert_count"] + len(self.addenda[w]),
                            "B1 summaries agree", summary)
        for r, body in self.answers(r"windows/\d+/lines"):
            if (w := int(r["path"].split("/")[1])) in whole and body["late_complete"] and not self.undone(self.first[w, "/late"]["ended"]):
                told = {item["line"]: {"alert": "alert", "late": "alert", "off": "off"}.get(item["state"], "blind") for item in body["items"]}
                self.expect(told == self.states(w) and len(told) == len(body["items"]), "B1 a window's lines agree", w)
        for _, body in self.answers("network"):
            if (w := body["window"]) in whole:
                total, states = body["whole"], Counter(self.states(w).values())
                self.expect(self.get(w)["alert_count"] <= total["faulty_lines"] <= states["alert"]
                            and total["faulty_lines"] + total["blind_lines"] == states["alert"] + states["blind"]
                            and total["off_lines"] == states["off"], "A1 the network agrees", total, states, w)

    def check_views(self) -> None:
        for _, body in self.answers("evidence"):
            line, w = body["line"], body["window"]
            for said in body["testimonies"]:
                if self.roles[said["collector"]] == "json" and said["verdict"] in ("normal", "outlier"):
                    p = self.world.p(said["collector"], line, w)
                    self.expect((said["collector"], w) in self.said and (p <= said["p"] <= 1.002 * p if "p" in said else p > 1e-4),
                                "B5 evidence is what was sent", said, p, w)
            if "metric" in body:
                self.expect(body["metric"] != "invented" and body["expected"] != 99 and body["value"] not in (7, 1e30, -1e30),
                            "I9 a reason is an honest one", line, body["why"], w)
        for _, body in self.answers("graph"):
            for series in body["series"]:
                self.expect(series["metric"] != "invented", "I12 liars add no metric", body["line"])
                kind = self.committee[body["line"]]["kind"]
                least = (FAULTY_DBM if body["line"][-1] == "5" else HEALTHY_DBM) - GRAPH_SLACK
                least -= PORT_STEP_DB * bool(self.world.port_fall(kind, body["line"]))
                least = OFF_DBM if self.world.household(kind, body["line"]) else least
                for point in series["points"] if series["metric"] == METRIC else []:
                    self.expect(point["value"]["max"] >= least and point["value"]["min"] <= HEALTHY_DBM + GRAPH_SLACK,
                                "I12 a graph holds an honest value", body["line"], point)
        for r, body in self.answers("suspects"):
            framed = [s for s in body["items"] if self.roles[s["collector"]] != "liar" and s["behaviour"] != "withholding"]
            self.expect(not framed, "NOTE I11 an honest collector is suspected of lying", framed[:1], int(r["t"] / self.o["window"]))
        for r in self.events["read"]:
            if r["path"] == "collectors?format=csv" and r["code"] == 200:
                rows = list(csv.reader(io.StringIO(self.text[r["sha"]])))
                bad = [cell for row in rows for cell in row if cell.startswith("=") or not cell.isprintable()]
                self.expect(not bad and len(rows) == 1 + len(self.roles), "A13 the fleet's list is whole and safe", bad)

    def run(self, examples: int) -> bool:
        self.check_reads()
        self.check_gone()
        for w in self.whole():
            self.check_window(w)
            self.check_ranking(w)
            self.check_strengths(w)
        self.check_other_forms()
        self.check_late_so_far()
        self.check_addenda()
        self.check_lines()
        self.check_lost_light()
        self.check_views()
        self.check_people()
        self.check_annex()
        self.check_failures()
        self.expect(not self.end["verify"] and not self.end["dead"], "A4 verify passes, and no process died", self.end)
        self.expect("granted" not in self.end.get("renewals", {}), "S7 forged renewals are refused")
        print(f"{len(self.windows)} windows,", {kind: len(self.events[kind]) for kind in ("fault", "read", "change", "stall")},
              sum(self.end["lies"].values()), "lying frames")
        return self.report(self.folder, examples)


if __name__ == "__main__":
    sys.exit(Checker(Path(sys.argv[1])).run(int(sys.argv[2]) if sys.argv[2:] else 4))
