"""What the smaller runs share: a record of their own, and a judge that reads only that."""
from __future__ import annotations

import argparse
import hashlib
import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from findings import Findings
from rig import Answer, Client, Cluster, alerting, each

Json = dict[str, Any]
UNSURE = (0, -1, 503, 504)


class Story:
    parts: tuple[str, ...] = ("", "/blind", "/late", "/late/addendum")

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.c, self.o, self.stopping = cluster, options, False
        self.out, self.lock = open(cluster.dir / "record.jsonl", "w", buffering=1), threading.Lock()
        cluster.boot()
        self.first = cluster.now_window() + 8

    def note(self, kind: str, a: Answer | None = None, **fields: object) -> None:
        answer = {"code": a.code, "began": a.began, "ended": a.ended} if a else {}
        with self.lock:
            self.out.write(json.dumps({"kind": kind, "t": time.time(), **answer, **fields}) + "\n")

    def read(self, client: Client, node: int, window: int, part: str) -> Answer:
        a = client.call(node, f"windows/{window}{part}?wait=1s")
        body = a.json if a.code == 200 else {}
        self.note("read", a, node=node, window=window, part=part, sha=hashlib.sha1(a.text.encode()).hexdigest(),
                  lines=sorted(alerting(body)) if "alerts" in body else body.get("lines"),
                  status=body.get("status"), latency_ms=body.get("latency_ms"), final=body.get("final", True),
                  **{field: body[field] for field in ("all", "complete", "epoch", "places") if field in body})
        return a

    def follow(self, node: int) -> None:
        client, window = Client(self.c, "reader"), self.first
        while not self.stopping:
            a = self.read(client, node, window, "")
            window = a.json["next"] if a.code == 410 else window + (a.code == 200)
            time.sleep(0.3 * (a.code not in (200, 404, 410)))

    def sweep(self, last: int, node: int) -> None:
        """Reads every window again, once it can no longer change."""
        client, end = Client(self.c, "reader"), time.time() + 400
        for window in range(self.first, last + 1):
            for part in self.parts:
                while ((a := self.read(client, node, window, part)).code not in (200, 410) or not a.json.get("final", True)) and time.time() < end:
                    time.sleep(0.3)

    def take_away(self, how: str, nodes: Iterable[int]) -> Callable[[], None]:
        """Kills, pauses or cuts off some voters, and returns what brings them back."""
        c = self.c
        ways: dict[str, tuple[Callable[[int], None], Callable[[int], None]]] = {
            "kill": (c.kill, c.start), "pause": (c.pause, c.resume), "cut": (lambda i: c.cut(i, c.aggregators), lambda i: c.cut(i, []))}
        each(ways[how][0], nodes)
        return lambda: each(ways[how][1], nodes)

    def finish(self, last: int) -> None:
        c = self.c
        self.note("end", first=self.first, last=last, window=c.window, verify=c.cli("verify", check=False).returncode,
                  dead=[who for who, process in c.procs.items() if process.poll() is not None])


class Judge(Findings):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.events: dict[str, list[Json]] = defaultdict(list)
        for text in (folder / "record.jsonl").read_text().splitlines():
            self.events[(event := json.loads(text))["kind"]].append(event)
        self.end = self.events["end"][0]
        self.windows = range(self.end["first"], self.end["last"] + 1)
        self.first: dict[tuple[int, str], Json] = {}
        self.alerts: dict[int, set[str]] = defaultdict(set)

    def answered(self, kind: str) -> list[Json]:
        return [e for e in self.events[kind] if e["code"] == 200]

    def close(self, window: int) -> float:
        return float((window + 1) * self.end["window"])

    def state(self, line: str, window: int) -> str:
        return "alert" if line in self.alerts[window] else "blind" if line in self.first[window, "/blind"]["lines"] else "healthy"

    def kept(self) -> Iterable[int]:
        """The windows that no restore may have lost."""
        return self.windows

    def check_reads(self) -> None:
        for r in self.answered("read"):
            self.alerts[r["window"]].update(r["lines"] if r["part"] not in ("/blind", "/places") else ())
            if r["final"]:
                self.expect(self.first.setdefault((r["window"], r["part"]), r)["sha"] == r["sha"], "B1 decided once, in a story", r)
        for w in self.kept():
            self.expect((w, "/late/addendum") in self.first, "B2 every window is decided, and its addendum ends", w)
        self.expect(not self.end["verify"] and not self.end["dead"], "A4 verify passes, and no process died", self.end)

    def check_story(self) -> None:
        raise NotImplementedError

    def judge(self) -> None:
        self.check_reads()
        self.check_story()


def tell(description: str | None, play: Callable[[argparse.Namespace], None], judge: type[Judge], acts: tuple[str, ...] = ()) -> bool:
    """Plays a story unless its folder has a record already, and returns whether that breaks a promise."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("out", help="a new folder for the record and the logs, or one that has a record to judge again")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    if acts:
        parser.add_argument("--voters", type=int, default=3)
        parser.add_argument("--acts", nargs="+", choices=acts, default=acts, help="those to play, in a seeded order")
    folder = Path((options := parser.parse_args()).out)
    if not (folder / "record.jsonl").exists():
        play(options)
    (findings := judge(folder)).judge()
    print({kind: len(events) for kind, events in findings.events.items()})
    return findings.report(folder)
