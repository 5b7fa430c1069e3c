"""The rules on what a failure costs: of a relay, a merger or a clock, and of collectors that stay away until the horizon."""
from __future__ import annotations

import itertools
from collections import defaultdict

from check_people import PeopleChecker
from record import OUTAGES, Json
from rig import alerting

RELAY_SILENCE = 5  # Seconds, after which a relay's collectors call no line healthy.
HORIZON_SLACK = 15  # Seconds, each way: for a collector to link again, or for the leader to end an addendum.
CLOCK_NOTICED = 10  # Seconds.


class FailureChecker(PeopleChecker):
    def check_relays(self) -> None:
        for c, w in itertools.product((c for c in self.setup["committees"] if c["relays"]), self.whole()):
            failing = [f for f in self.near(w, 0, 0) if f["group"] == "relay" and f["how"] in ("kill", "stop", "pause", "isolate", "power")]
            silent = {f["nodes"][0] for f in failing if f["t"] + RELAY_SILENCE + 1 < self.close(w) < f["t"] + f["seconds"] - 1}
            fed = [name for relay, share in c["relays"].items() if relay not in silent for name in share]
            if not silent:
                continue
            states, lines = self.states(w), [line for line in c["lines"] if line[-1] != "9"]
            if self.o["relays"] == 1:
                for line in lines:
                    self.expect(line in states, "R1 no line of a silent relay reads healthy", line, w)
            elif len(fed) >= self.majority and all(f["group"] == "relay" and f["nodes"][0] in silent for f in self.near(w, 30, 11)):
                undecided = self.get(w, "/undecided")["lines"]
                for line in (line for line in lines if line[-1] in "01" and self.told(fed, line, range(w - 10, w + 1))):
                    self.expect(states.get(line) != "blind" or line in undecided or self.world.household("fed", line),
                                "R2 two relays of three decide", line, w)

    def check_false_poller(self) -> None:
        """The other rules judge each line. This one counts the clear verdicts that a false poller had contradicted."""
        for c, w in itertools.product((c for c in self.setup["committees"] if c["relays"] and self.o["false_poller"]), self.whole()):
            states = self.states(w)
            for line in (line for line in c["lines"] if line[-1] != "9" and self.told(c["honest"], line, range(w - 8, w + 1))):
                if self.world.down("fed", line, w):
                    self.expect(line in states and states[line] != "off", "R3 one false poller of three hides no fault", line, w)
                elif not self.world.ever_faulty(line):
                    self.expect(states.get(line) != "alert", "R3 one false poller of three fakes no fault", line, w)

    def statuses(self, start: float, end: float) -> list[Json]:
        return [body for r, body in self.answers("status") if start < r["began"] and r["ended"] < end]

    def alone(self, fault: Json, before: float) -> bool:
        """Whether no fault but a merger's or a collector's came near another."""
        return not any(f["group"] in ("one", "few", "most", "aggregators", "all", "stall") and f["t"] < fault["end"] + 5 and f["end"] > fault["t"] - before
                       for f in self.faults)

    def check_mergers(self) -> None:
        for f in (f for f in self.faults if f["group"] in ("merger", "mergers") and self.alone(f, 5)):
            if len(terms := [status["term"] for status in self.statuses(f["t"] - 3, f["end"] + 3)]) > 1:
                self.expect(len(set(terms)) == 1, "M1 a merger's failure causes no election", f, terms)

    def check_clocks(self) -> None:
        changes = self.events["clocks"]
        for change in changes:
            until = min((f["t"] for f in self.faults if f["how"] == "clock" and f["t"] > change["t"]), default=self.end["t"])
            for status in self.statuses(change["t"] + CLOCK_NOTICED, until):
                for a in status["aggregators"][:self.o["voters"]]:
                    skew = change["skews"].get(str(a["index"]), 0)
                    if abs(skew) >= 20 and all(other["serving"] for other in status["aggregators"][:self.o["voters"]]):
                        self.expect(any("clock" in warning for warning in status.get("warnings") or []), "T1 status warns of a wrong clock",
                                    a, status.get("warnings"), int(change["t"] / self.o["window"]))
        for w in self.whole():
            record, read = self.get(w), self.first[w, "/set"]["ended"]
            if record["status"] == "published" and any(change["t"] < self.close(w) for change in changes) and not self.o["clocks"]:
                claimed = self.close(w) + record["latency_ms"] / 1000
                self.expect(self.last_404[w, "/set"] - 1 < claimed < self.first[w, ""]["ended"] + 1, "T2 a wrong clock falsifies no latency",
                            record["latency_ms"], read - self.close(w), w)

    def clear_faults(self, w: int, away: list[str]) -> list[str]:
        """Those of the committees that some collectors sit on, which every honest member reports sooner or later."""
        return [line for line, c in self.committee.items() if line[-1] != "9" and c["kind"] != "probed" and set(away) & set(c["honest"])
                and self.world.down(c["kind"], line, w) and (c["kind"] == "json" or self.told(c["honest"], line, range(w, w + 1)))]

    def check_horizon(self) -> None:
        reads = defaultdict(list)
        for r, body in self.answers(r"windows/\d+/late/addendum"):
            reads[body["window"]].append((r, body))
        for cut in (f for f in self.faults if f["how"] == "cut" and f["group"] in ("minority", "committee") and not self.restores):
            others = [f for f in self.faults if f is not cut and f["t"] < cut["end"] + 15 and f["end"] > cut["t"] - 15]
            if any(set(f["nodes"]) & self.roles.keys() for f in others if f["group"] != "stall"):
                continue
            back, outages = cut["t"] + cut["seconds"], [f for f in others if f["group"] in OUTAGES]
            windows = [w for w in self.whole() if cut["t"] + 2 < self.close(w) < back - 12]
            sure = [f["t"] for f in outages if f["group"] in ("most", "aggregators") and f["seconds"] > 5]
            begins = {w: back if cut["group"] == "committee" else self.horizon_begins(w, sure) for w in windows}
            for w in windows:
                self.check_kept_away(w, cut, begins[w] + self.horizon)
            may_begin_again = outages or cut["group"] == "committee" or not self.o["lies"] or "silent" in self.o["lies"]
            thin = [self.close(w) for w in self.whole() if self.half_silent(w)]
            for w in windows:
                if not (waiting := self.waiting(w, cut)):
                    continue
                horizon = begins[w] + self.horizon
                lacking = [r["ended"] for r, body in reads[w] if body["final"] and waiting - alerting(body)]  # A liar may have proved them all.
                early = [at - horizon for at in lacking if at < min(back, horizon - 2 * self.o["window"])]
                self.expect(not early, "H1 an addendum waits until its horizon", early[:1], w)
                if horizon + HORIZON_SLACK < back and not may_begin_again:
                    again = [at for at in thin if begins[w] < at < horizon + HORIZON_SLACK]
                    self.expect(not again, "NOTE half of a committee was late for a set, so a horizon began again", len(again), w)
                    if again:
                        continue
                    overdue = [r["began"] - horizon for r, body in reads[w] if not body["final"] and r["began"] > horizon + HORIZON_SLACK]
                    self.expect(not overdue, "H2 an addendum ends at its horizon", overdue[-1:], w)

    def half_silent(self, w: int) -> bool:
        """Whether a set left every line of some committee undecided, as it does only if it lacks half of that committee's reports."""
        undecided = set(self.get(w, "/undecided")["lines"])
        return any(all(line in undecided for line in c["lines"] if line[-1] != "9") for c in self.setup["committees"])

    def horizon_begins(self, w: int, outages: list[float]) -> float:
        begins = self.close(w)
        for outage in outages:
            begins = outage if begins < outage < begins + self.horizon - HORIZON_SLACK else begins
        return begins

    def waiting(self, w: int, cut: Json) -> set[str]:
        """The clear faults that a window's set and late list lack."""
        return set(self.clear_faults(w, cut["nodes"])) - alerting(self.get(w)) - alerting(self.get(w, "/late"))

    def check_kept_away(self, w: int, cut: Json, horizon: float) -> None:
        undecided = self.get(w, "/undecided")["lines"]
        for line in self.waiting(w, cut):
            self.expect(line in undecided and not self.get(w, "/late")["complete"], "H3 a fault that waits for a report is undecided, on an incomplete list", line, w)
            if cut["group"] == "committee" or cut["end"] + HORIZON_SLACK < horizon:
                self.expect(line in self.addenda[w], f"H4 a {cut['group']} that is back by the horizon loses no fault", line, w)
            else:
                self.expect(line in self.addenda[w], "NOTE a fault is lost beyond the horizon", line, w)

    def check_failures(self) -> None:
        self.check_relays()
        self.check_false_poller()
        self.check_mergers()
        self.check_clocks()
        self.check_horizon()
