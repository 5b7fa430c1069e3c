"""The rules on changes, events, followers and pages."""
from __future__ import annotations

import json
import math
import re
from collections import Counter, defaultdict

from record import OUTAGES, Json, Record
from rig import alerting

DEADLINE = 15  # Seconds after a close.
PAGER_PATIENCE = 25  # Seconds. A page that is sent late fires for 15.
WORK_WINDOWS = 15  # Work has 6 to finish after its silence, and its lines take 6 more to leave. The rest is for deciding and reading.


class Work:
    """The incidents that were silenced, and have had no alert since. Work that is finished in time never gets one."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self.silenced: dict[str, float] = {}

    def excused(self, at: float, live: list[Json], firing: set[str]) -> set[str]:
        """Returns those that need no alert now. One that has fired since its silence needs it until it is resolved."""
        excused = set()
        for i in live:
            if "silenced_by" in i:
                self.silenced[str(i["id"])] = at
        for i in (i for i in live if "silenced_by" not in i and str(i["id"]) in self.silenced):
            name = str(i["id"])
            if name in firing:
                del self.silenced[name]
            elif i["state"] == "recovering" or at - self.silenced[name] < self.seconds:
                excused.add(name)
        return excused


class PeopleChecker(Record):
    def changes(self, pattern: str, at: float = math.inf) -> list[Json]:
        """Those that were confirmed by some time, and not undone by then."""
        return [c for c in self.events["change"]
                if c["code"] == 200 and c["t"] < at and re.search(pattern, c["path"]) and not self.undone(c["t"], at + 5)]

    def histories(self) -> dict[str, dict[int, str]]:
        told: dict[str, dict[int, str]] = {}
        for _, page in self.answers("history"):
            told.setdefault(page["place"]["line"], {}).update(
                (w, s["state"]) for s in page["items"] for w in self.windows if s["from_window"] <= w <= s["through_window"])
        return told

    def kept(self, w: int) -> bool:
        return (w, "") in self.first and not self.undone(self.first[w, ""]["ended"]) and not self.expired(w, self.end["t"])

    def unwatched(self) -> dict[int, set[str]]:
        """The edited lines that each window lacked, or may have."""
        edited = {line: told for line, told in self.histories().items() if line[-1] == "9"}
        return {w: {line for line, told in edited.items() if told.get(w) == "unwatched" or not self.kept(w)} for w in self.windows}

    def check_edits(self) -> None:
        inventory, unwatched = set(self.committee), self.unwatched()
        for change in self.changes("inventory"):
            inventory = inventory - set(change["body"]["retire"]) | {row["line"] for row in change["body"]["put"]}
        for _, body in self.answers(r"inventory\?limit"):
            self.expect({item["line"] for item in body["items"]} == inventory, "P9 edits")
        for change in self.changes("inventory"):
            answer = json.loads(change["answer"])
            alone = sum(json.loads(c["answer"]).get("first_window") == answer.get("first_window") for c in self.changes("inventory")) == 1
            if alone and (w := answer.get("first_window")) in self.windows and self.kept(w):
                self.expect(unwatched[w] >= set(change["body"]["retire"]) and change["body"]["put"][0]["line"] not in unwatched[w],
                            "P8 an edit acts from its first window", change["answer"], w)
        for r, body in self.answers(r"inventory\?line=L0"):
            count = int(body["items"][0].get("labels", {}).get("count", 0))
            confirmed = [int(c["body"]["put"][1]["count"]) for c in self.changes("inventory", r["began"])]
            possible = [int(c["body"]["put"][1]["count"]) for c in self.events["change"]
                        if c["path"] == "inventory" and c["began"] < r["ended"] and c["code"] in (0, 200, 504)]
            self.expect(count >= max(confirmed, default=0) and count in (0, *possible), "A5 A6 A7 a read has the last edit", count, r)

    def check_events(self) -> None:
        numbered: dict[int, Json] = {}
        for r, body in self.answers("events"):
            before = int(re.findall(r"after=(\d+)", r["path"])[0])
            for event in body["items"]:
                follows = event["seq"] == before + 1 or event["seq"] > before and "restored" in event["text"]
                self.expect(follows and numbered.setdefault(event["seq"], event) == event, "A5 O4 events", before, event)
                before = event["seq"]
        kept = next(body["items"] for r, body in self.answers("events") if r["final"])
        followed = [self.body(e)["seq"] for e in self.events["followed"] if e["name"] == "events"]
        self.expect(followed == sorted(set(followed)) and {e["seq"] for e in kept if e["seq"] <= followed[-1]} <= set(followed)
                    and followed[-1] > kept[-1]["seq"] - 30, "A10 A11 a follower gets each event once")
        for change in self.changes("notes"):
            noted = Counter(e["incident"] for e in kept if e["type"] == "noted" and change["body"]["text"] in e["text"])
            self.expect(max(noted.values(), default=0) == 1, "A6 notes are made once", change)  # A merged incident's heir gets it too.
        for change in self.changes("revocations"):
            self.expect(any(re.search(change["body"]["name"] + r"\b", e["text"]) for e in kept), "S9 a change is an event", change)
        for _, body in self.answers("silences"):
            self.expect(sorted(s["reason"] for s in body["items"]) == sorted(c["body"]["reason"] for c in self.changes("silences$")),
                        "A6 silences are made once")
            lifted = {int(c["path"].split("/")[1]) for c in self.changes("lift")}
            self.expect(all(s["state"] != "active" for s in body["items"] if s["id"] in lifted), "A7 a lifted silence stays so")

    def check_access(self) -> None:
        for change in self.events["change"]:
            self.expect(change["code"] in (200, 404, 0, -1, 503, 504), "NOTE a change was refused", change)
        for e in self.events["forbidden"]:
            revoked = any(c["body"]["name"] == "a-" + e["token"] for c in self.changes("revocations", e["t"]))
            if revoked or not e["token"].startswith("leaver"):
                self.expect(e["code"] in (401, 403, 503, 0, -1), "S1 S2 roles and revocations", e)
            else:
                self.expect(e["code"] != 200, "S4 a revocation outlasts a restore", e)

    def check_followers(self) -> None:
        self.expect(all(e["t"] > self.end["t"] for e in self.events["follower ended"]), "A10 followers go on")
        for name, part in (("windows", ""), ("late", "/late")):
            given, early = defaultdict[int, list[Json]](list), defaultdict[int, list[str]](list)
            for body in (self.body(e) for e in self.events["followed"] if e["name"] == name):
                if body.get("open"):
                    early[body["window"]] += alerting(body)
                else:
                    given[body["window"]].append(body)
            self.expect(part or list(given) == sorted(given), "A11 windows are followed in order")
            for w in self.windows:
                self.expect(len(given[w]) <= 1 and len(early[w]) == len(set(early[w])), f"A11 a follower of {name} gets nothing twice", w)
                if (w, part) in self.first and not self.undone(self.first[w, part]["ended"]):
                    same = [(b["alerts"], b["digest"]) for b in given[w]] == [(self.get(w, part)["alerts"], self.get(w, part)["digest"])]
                    self.expect(same or self.expired(w, self.first[w, part]["ended"] + 5), f"A10 A11 a follower of {name} gets them all", w)
                if part and self.kept(w):
                    self.expect(self.addenda[w] <= set(early[w]), "A10 A11 a follower gets the addenda", w)
            for _, body in self.answers(r"windows/\d+/late/so-far") if part and not self.o["retain"] else []:
                if body["final"] and body["window"] in self.windows:
                    self.expect(alerting(body) <= {line for b in given[body["window"]] for line in alerting(b)},
                                "A11 O3 a follower gets what a restore kept", body["window"])

    def left_alone(self, fault: Json, at: float) -> bool:
        """Whether a cut has lately kept a voter from learning of a window until that was overdue. It cannot tell that from an outage."""
        overdue = fault["t"] + DEADLINE
        voter = any(who in range(self.o["voters"]) for who in fault["nodes"])
        return bool(voter and fault["how"] == "cut" and overdue < fault["end"] and overdue < at < fault["end"] + 60)

    def check_pager(self) -> None:
        """Alertmanager may differ from the live incidents only briefly, or in an outage."""
        since: dict[tuple[str, str, str], float] = {}
        work = Work(WORK_WINDOWS * self.o["window"] + self.o["lag"] - PAGER_PATIENCE)  # The two waits do not add up.
        for e in self.events["pager"]:
            if any(f["group"] in OUTAGES and f["t"] < e["t"] < f["end"] for f in self.faults):
                since = {}
            if any(isinstance(who, int) and abs(e["t"] - f[key]) < 3 for f in self.faults for who in f["nodes"] for key in ("t", "end")):
                since = {alert: at for alert, at in since.items() if alert[0] == "lacks"}  # A new leader begins those 15 s again.
            if e["code"] != 200:
                continue
            live = [i for i in self.body(e)["items"] if "silenced_by" not in i]
            due = {(str(i["id"]), "warning") for i in live if i["kind"] != "outage"}
            due |= {("QuorvetCannotPublish" if i["kind"] == "outage" else str(i["id"]), "critical")
                    for i in live if i["severity"] == "critical" and "acknowledged" not in i}
            firing = {(a.get("incident", a["alertname"]), a["severity"]) for a in json.loads(self.text[e["alerts"]])}
            if any(f["how"] == "full" and f["t"] < e["t"] for f in self.faults):  # The rig's disks are too small for that warning to end.
                firing = {alert for alert in firing if alert[0] != "QuorvetDiskFilling"}
            excused = work.excused(e["t"], self.body(e)["items"], {incident for incident, _ in firing})
            due = {alert for alert in due if alert[0] not in excused}
            if any(0 < e["t"] - restore < 40 * self.o["window"] + self.o["lag"] for _, restore in self.restores):
                due &= firing  # Its incidents wait for their faults to show.
            if any(f["group"] in OUTAGES and f["t"] < e["t"] < f["end"] + 60 or self.left_alone(f, e["t"]) for f in self.faults):
                firing -= {("QuorvetCannotPublish", "critical")} - due  # A watchdog's page is left to run out.
            wrong = {("lacks", *alert) for alert in due - firing} | {("keeps", *alert) for alert in firing - due}
            since = {alert: since.get(alert, e["t"]) for alert in wrong}
            self.expect(all(e["t"] - at < PAGER_PATIENCE for at in since.values()), "I6 I8 pages follow incidents",
                        {alert: round(e["t"] - at) for alert, at in since.items()}, int(e["t"] / self.o["window"]))

    def check_people(self) -> None:
        self.check_edits()
        self.check_events()
        self.check_access()
        self.check_followers()
        self.check_pager()
