"""Judges a pager's messages by what happened to the lines, and by what people did. It shares no rule with the tracker."""
from __future__ import annotations

import math
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from pager import Message

Place = tuple[str, ...]
# The seconds that a page or its end may take. They allow for group_interval, a peer's wait and a request that times out.
PATIENCE = 30
# While these last, no page is owed.
EXCUSES = "outage", "manager", "restore", "collectors"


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

    def unended(self, live: list[dict[str, Any]]) -> Iterator[tuple[float, str]]:
        now = time.time()
        for ack in self.acks:
            for at in range(int(ack.at + 1.5 * PATIENCE), int(now)):
                if self.calm(at, 1.5 * PATIENCE) and any(page.key == ack.page for page in self.firing(at)):
                    yield at, f"BROKEN acknowledged, but fires: {ack.page}"
                    break
        recovering = {None if i["kind"] == "outage" else str(i["id"]) for i in live if i["state"] == "recovering"}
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

    def judge(self, live: list[dict[str, Any]]) -> bool:
        """Prints the story with its verdicts, and returns whether a promise was broken. live has the incidents that have not ended."""
        verdicts = [v for outage in self.outages for v in self.missed(outage)] + [*self.unended(live), *self.needless()]
        pages = [(m.at, f"    {'RING' if m.firing else 'over'} {m.key}: {m.fields['summary'][:90]}")
                 for m in self.messages if m.fields["severity"] == "critical"]
        for at, text in sorted(self.log + pages + verdicts):
            print(f"{at - self.began:6.1f} {text}")
        return any(text.startswith("BROKEN") for _, text in verdicts)
