"""Judges a pager's messages by what happened to the lines, and by what people did. It shares no rule with the tracker."""
from __future__ import annotations

import json
import math
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from findings import Findings
from pager import Message

Place = tuple[str, ...]
# The seconds that a page or its end may take. They allow for group_interval, a peer's wait and a request that times out.
PATIENCE = 30
# While these last, no page is owed.
EXCUSES = "outage", "manager", "restore", "collectors"
# Each rule, by the words that begin its verdicts.
RULES = {"missed": "W1 a port that is down pages", "acknowledged": "W2 an acknowledged page stops", "never ends": "W3 every alert ends",
         "rings after": "W4 no page rings after its end", "needless": "W5 no page lacks an outage", "its lines": "W6 a page's lines are in its place"}


def within(place: Place, wider: Place) -> bool:
    return place[:len(wider)] == wider


def scope(page: Message) -> Place:
    return tuple(name for name in page.fields["scope"].partition(" ")[2].split("/") if name)


@dataclass
class Span:
    """An outage of a port, a silence of a place, or a fault of the cluster. A silence was confirmed at `sure`."""

    begin: float
    end: float = math.inf
    what: str = ""
    port: int = 0
    place: Place = ()
    sure: float = math.inf

    def meets(self, begin: float, end: float) -> bool:
        return self.begin < end and begin < self.end


@dataclass
class Ack:
    at: float
    page: str
    place: Place


class Record:
    def __init__(self, messages: list[Message], window: float) -> None:
        self.messages, self.window, self.began = messages, window, time.time()
        self.outages: list[Span] = []
        self.silences: list[Span] = []
        self.faults: list[Span] = []
        self.restores: list[Span] = []  # from each backup
        self.acks: list[Ack] = []
        self.places: list[tuple[float, list[Place]]] = []  # each port's, from some time on
        self.log: list[tuple[float, str]] = []
        self.ended = math.inf
        self.live: list[dict[str, Any]] = []  # the incidents that had not ended by then

    def save(self, folder: Path, live: list[dict[str, Any]]) -> None:
        self.ended, self.live, self.messages = time.time(), live, list(self.messages)
        (folder / "pages.json").write_text(json.dumps(vars(self), default=asdict))

    @staticmethod
    def load(folder: Path) -> Record:
        saved = json.loads((folder / "pages.json").read_text())
        record = Record([Message(**m) for m in saved["messages"]], saved["window"])
        record.began, record.ended, record.live, record.log = saved["began"], saved["ended"], saved["live"], [(at, text) for at, text in saved["log"]]
        record.outages, record.silences, record.faults, record.restores = (
            [Span(**span | {"place": tuple(span["place"])}) for span in saved[name]] for name in ("outages", "silences", "faults", "restores"))
        record.acks = [Ack(ack["at"], ack["page"], tuple(ack["place"])) for ack in saved["acks"]]
        record.places = [(at, [tuple(place) for place in places]) for at, places in saved["places"]]
        return record

    def say(self, *words: object) -> None:
        self.log.append((time.time(), " ".join(map(str, words))))

    def firing(self, at: float, severity: str = "critical") -> list[Message]:
        last = {m.key: m for m in list(self.messages) if m.at <= at and m.fields["severity"] == severity}
        return [m for m in last.values() if m.firing]

    def names(self, port: int, begin: float, end: float) -> set[Place]:
        """Returns the places that a port had between two times."""
        ends = [at + 10 for at, _ in self.places[1:]] + [math.inf]
        return {places[port] for (at, places), until in zip(self.places, ends) if at <= end and begin < until}

    def calm(self, at: float, seconds: float = PATIENCE) -> bool:
        return not any(fault.what in EXCUSES and fault.meets(at - seconds, at) for fault in self.faults)

    def missed(self, outage: Span) -> Iterator[tuple[float, str]]:
        """A port that is down needs a firing page, or an acknowledgement since it failed and since its last silence."""
        since = outage.begin
        for earlier in reversed(self.outages):  # A short pause, or one that the cluster could not see, ends no outage.
            if earlier.port == outage.port and earlier.begin < since:
                seen = (at for at in range(math.ceil(earlier.end + 10 * self.window), int(since)) if self.calm(at, 10))
                restored = any(earlier.end + 5 < lost.end and lost.meets(earlier.end, since) for lost in self.restores)
                since = since if any(seen) or restored else earlier.begin
        for at in range(int(outage.begin + PATIENCE), int(outage.end)):
            names = self.names(outage.port, since, at)

            def holds(place: Place) -> bool:
                return any(within(name, place) for name in names)

            silences = [s for s in self.silences if holds(s.place) and s.begin < at]
            if not self.calm(at) or any(s.meets(at - PATIENCE, at) for s in silences):
                continue
            owed = max([since] + [s.begin for s in silences if len(names) == 1 and self.calm(s.end, s.end - s.begin + 5)])
            # A page's text can be older than its incident's growth from a port to its node.
            if not any(holds(scope(page)[:2]) for page in self.firing(at) if "incident" in page.fields) and \
                    not any(owed < ack.at < at + 1 and holds(ack.place) for ack in self.acks):
                yield at, f"BROKEN missed: {outage.what} of {sorted(names)} since {outage.begin - self.began:.0f}"
                return

    def unended(self) -> Iterator[tuple[float, str]]:
        now = self.ended
        for ack in self.acks:
            for at in range(int(ack.at + 1.5 * PATIENCE), int(now)):
                if self.calm(at, 1.5 * PATIENCE) and any(page.key == ack.page for page in self.firing(at)):
                    yield at, f"BROKEN acknowledged, but fires: {ack.page}"
                    break
        recovering = {None if i["kind"] == "outage" else str(i["id"]) for i in self.live if i["state"] == "recovering"}
        for alert in self.firing(now) + self.firing(now, "warning"):
            if alert.fields.get("incident") not in recovering:
                yield now, f"BROKEN never ends: {alert.key}"

    def needless(self) -> Iterator[tuple[float, str]]:
        """A new page needs a recent outage in the place that it names, which no silence covers."""
        last: dict[str, bool] = {}
        for page in (m for m in self.messages if m.fields["severity"] == "critical" and "incident" in m.fields):
            if page.firing and last.get(page.key) is False:
                yield page.at, f"{'BROKEN' if self.calm(page.at) else 'NOTE'} rings after its end: {page.key}"
            if page.firing and page.key not in last and self.calm(page.at) and not any(self.explains(o, page) for o in self.outages):
                yield page.at, f"BROKEN needless: {page.key}"
            if page.firing and page.key not in last and not all(
                    within(tuple(worst.split()[0].split("/")), scope(page)) for worst in page.fields.get("where", "").split(", ") if worst):
                yield page.at, f"BROKEN its lines are not in its place: {page.key}"
            last[page.key] = page.firing

    def explains(self, outage: Span, page: Message) -> bool:
        names = self.names(outage.port, page.at - PATIENCE, page.at)
        kept = [s for s in self.silences if not any(lost.meets(s.begin, s.sure) and lost.end < page.at for lost in self.restores)]
        moments = (page.at - n / 4 for n in range(4 * PATIENCE))
        return any(within(name, scope(page)) and not any(s.sure < at < s.end - 3 * self.window and within(name, s.place) for s in kept)
                   for at in moments if outage.begin < at < outage.end for name in names)

    def verdicts(self) -> list[tuple[float, str]]:
        return [v for outage in self.outages for v in self.missed(outage)] + [*self.unended(), *self.needless()]

    def tell(self) -> None:
        """Prints the story with its verdicts."""
        pages = [(m.at, f"    {'RING' if m.firing else 'over'} {m.key}: {m.fields['summary'][:90]}")
                 for m in self.messages if m.fields["severity"] == "critical"]
        for at, text in sorted(self.log + pages + self.verdicts()):
            print(f"{at - self.began:6.1f} {text}")


class PagesJudge(Findings):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.record = Record.load(folder)

    def judge(self) -> None:
        r = self.record
        pages = len({m.key for m in r.messages if m.fields["severity"] == "critical" and "incident" in m.fields})
        cases = {"missed": sum(o.end - o.begin > PATIENCE for o in r.outages), "acknowledged": len(r.acks), "never ends": len({m.key for m in r.messages})}
        verdicts = r.verdicts()
        for words, rule in RULES.items():
            broken = [f"{at - r.began:.0f} s: {text}" for at, text in verdicts if text.startswith("BROKEN " + words)]
            for text in broken + [""] * (cases.get(words, pages) - len(broken)):
                self.expect(not text, rule, text)
