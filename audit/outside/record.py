"""A record of load.py, and the findings of the rules that have judged it."""
from __future__ import annotations

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from findings import Findings
from rig import alerting
from world import World

Json = dict[str, Any]
OUTAGES = ("most", "aggregators", "all", "mergers", "stall")
PARTS = ("", "/set", "/late", "/blind", "/undecided")
ANNEX = ("/off", "/places")


def parts(options: Json) -> tuple[str, ...]:
    """The answers that each window of a run has. An earlier release may serve no annex."""
    return PARTS if options["earlier"] else PARTS + ANNEX


class Record(Findings):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.events: dict[str, list[Json]] = defaultdict(list)
        for row in (folder / "record.jsonl").read_text().split("\n")[:-1]:
            event = json.loads(row)
            self.events[event["kind"]].append(event)
        self.setup, self.end = self.events["setup"][0], self.events["end"][0]
        self.o, self.roles = self.setup["options"], self.setup["roles"]
        self.world = World.of(self.o, self.setup["first"])
        self.windows, self.majority = range(self.setup["first"], self.end["last"] + 1), self.o["per_line"] // 2 + 1
        self.horizon = max(300, 90 * self.o["window"])
        self.text: dict[str, str] = {body["sha"]: body["text"] for body in self.events["body"]}
        self.parsed: dict[str, Json] = {}
        self.committee = {line: c for c in self.setup["committees"] for line in c["lines"]}
        healed = {event["number"]: event["t"] for event in self.events["healed"]}
        self.faults = [f | {"end": healed[f["number"]]} for f in self.events["fault"]]
        self.restores = [(b["t"], r["t"]) for b, r in zip(self.events["backup"], self.events["restore"], strict=True)]
        self.faults += [{"group": "stall", "how": "", "nodes": list(self.roles), "t": s["began"], "end": s["t"]}
                        for s in self.events["stall"]]
        self.first: dict[tuple[int, str], Json] = {}
        self.addenda: dict[int, set[str]] = defaultdict(set)
        self.lasting_addenda: dict[int, set[str]] = defaultdict(set)  # Without what was read only between a backup and its restore.
        for r, body in self.answers(r"windows/\d+/late/addendum"):
            self.addenda[body["window"]] |= alerting(body)
            if not self.undone(r["ended"]):
                self.lasting_addenda[body["window"]] |= alerting(body)
        self.last_404: dict[tuple[int, str], float] = defaultdict(float)
        lists = {e["lines"]: set(self.text[e["lines"]].split()) for e in self.events["report"] + self.events["fed"]}
        self.said: dict[tuple[str, int], set[str]] = {}  # The lines that every report or write on a window had.
        for e in self.events["report"] + self.events["fed"]:
            self.said[e["who"], e["window"]] = self.said.get((e["who"], e["window"]), lists[e["lines"]]) & lists[e["lines"]]
        # What a relay confirmed while a member was starting. That member may test it only in a later window.
        self.queued = {(e["who"], e["window"]): set(self.text[e["lines"]].split()) for e in self.events["queued"]}

    def describe(self, detail: object) -> str:
        return self.story(detail) if isinstance(detail, int) and detail in self.windows else str(detail)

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

    def states(self, window: int, lasting: bool = False) -> dict[str, str]:
        """What readers were told of each line that is not healthy, or only as much of the addendum as no restore undid."""
        added = (self.lasting_addenda if lasting else self.addenda)[window]
        alerts = alerting(self.get(window)) | alerting(self.get(window, "/late")) | added
        off = self.get(window, "/off")["lines"] if (window, "/off") in self.first else []
        return dict.fromkeys(off, "off") | dict.fromkeys(self.get(window, "/blind")["lines"], "blind") | dict.fromkeys(alerts, "alert")

    def whole(self) -> list[int]:
        """The windows of which every part was read."""
        return [w for w in self.windows if all((w, part) in self.first for part in parts(self.o))]

    def told(self, names: list[str], line: str, windows: range) -> bool:
        """Whether each of some collectors reported on a line, or was fed it, in each of some windows."""
        return all(line in self.said.get((name, w), ()) for name in names for w in windows)

    def relay_failed(self, line: str, window: int, windows: int) -> bool:
        """Whether a line's relay failed in some windows up to one. A write that it confirmed then had not reached the members."""
        return any(set(f["nodes"]) & self.committee[line]["relays"].keys() for f in self.near(window, windows * self.o["window"], 0))

    def undone(self, done: float, by: float = float("inf")) -> bool:
        """Whether a restore before some time undid what was done at another."""
        return any(backup < done < restore < by for backup, restore in self.restores)

    def expired(self, window: int, at: float) -> bool:
        return bool(self.o["retain"]) and at > self.close(window) + self.o["retain"] - 1
