#!/usr/bin/env python3
"""Shows that the rules on annexes, failures, large edits, recoveries, pings and pages can fail: tamper.py OUT...

For each rule, it spoils what clients got in the first of those records that has a case of it. Exits 1 unless every rule notices.
"""
from __future__ import annotations

import json
import os
import re
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from check import Checker
from clock_jumps import DEAD, JumpsJudge
from findings import Findings
from large_edits import REFUSED, STEADY, EditsJudge
from pager import Message
from pages import PagesJudge
from pinged import DISPLACED, MOVING, UNPLUGGED, PingsJudge
from recoveries import RecoveriesJudge
from relayed_states import StatesJudge
from story import Json, Judge

CAUGHT, MISSED, NO_CASE = "rules noticed", "rules DID NOT NOTICE", "rules held in no record, so were not tried"


def in_windows(part: str, **fields: Callable[[Any], Any]) -> Callable[[Checker], None]:
    def spoil(c: Checker) -> None:
        for answer in (c.get(w, part) for w in c.whole()):
            answer.update({field: change(answer.get(field)) for field, change in fields.items()})
    return spoil


def in_answers(path: str, **fields: Callable[[Any], Any]) -> Callable[[Checker], None]:
    def spoil(c: Checker) -> None:
        for _, answer in c.answers(path):
            answer.update({field: change(answer.get(field)) for field, change in fields.items()})
    return spoil


def in_events(kind: str, **fields: Callable[[Json], Any]) -> Callable[[Judge], None]:
    def spoil(j: Judge) -> None:
        for event in j.events[kind] if "code" in fields else j.answered(kind):
            event.update({field: change(event) for field, change in fields.items()})
    return spoil


def in_notes(kind: str, **fields: Callable[[Json], Any]) -> Callable[[Judge], None]:
    def spoil(j: Judge) -> None:
        for event in j.events[kind]:
            event.update({field: change(event) for field, change in fields.items()})
    return spoil


def in_pages(change: Callable[[Message], list[Message]]) -> Callable[[PagesJudge], None]:
    def spoil(j: PagesJudge) -> None:
        j.record.messages = sorted((new for m in j.record.messages for new in change(m)), key=lambda m: m.at)
    return spoil


def alerts_too(line: str) -> Callable[[Judge], None]:
    return in_events("read", lines=lambda e: [*(e["lines"] or []), line])


def reads_healthy(line: str) -> Callable[[Judge], None]:
    return in_events("read", lines=lambda e: [other for other in e["lines"] or [] if other != line])


def read_again(code: int, seconds: float) -> Callable[[Judge], None]:
    """Adds another answer, so much later, to each that gave a window."""
    def spoil(j: Judge) -> None:
        j.events["read"] += [r | {"code": code, "began": r["ended"] + seconds, "ended": r["ended"] + seconds} for r in j.answered("read")]
    return spoil


def read_at_the_close(j: Judge) -> None:
    for r in j.answered("read"):
        r["ended"] = j.close(r["window"])


def off_is_blind(c: Checker) -> None:
    for w in c.whole():
        c.get(w, "/blind")["lines"] += c.get(w, "/off")["lines"]


def off_is_only_blind(c: Checker) -> None:
    off_is_blind(c)
    in_windows("/off", lines=lambda _: [])(c)


def all_page(c: Checker) -> None:
    for incident in (i for e in c.events["pager"] if e["code"] == 200 for i in c.body(e)["items"]):
        incident["severity"] = "critical"


def all_blind(c: Checker) -> None:
    in_windows("/blind", lines=lambda _: list(c.committee))(c)
    in_windows("/undecided", lines=lambda _: [])(c)


def no_addenda(c: Checker) -> None:
    c.addenda.clear()


def light_is_only_blind(c: Checker) -> None:
    all_blind(c)
    in_windows("", alerts=lambda alerts: [a for a in alerts if a["line"][-1] != "5"])(c)


def terms_rise(c: Checker) -> None:
    for r, status in c.answers("status"):
        status["term"] = int(r["t"])


def place(trouble: str) -> Json:
    return {"level": "node", "name": "north/n0", "trouble": trouble, "e": 10**9}


NO_INCIDENTS = in_answers(r"incidents\?limit", items=lambda _: [])
NO_LINES = in_events("read", lines=lambda _: [])
STORIES: dict[str, type[Judge] | type[PagesJudge]] = {
    "E": EditsJudge, "R[4-8]": StatesJudge, "T[3-6]": JumpsJudge, "V": RecoveriesJudge, "Q": PingsJudge, "W": PagesJudge}
TAMPERS: dict[str, Callable[[Any], None]] = {
    "N1 a record and its set count": in_windows("/set", off_lines=lambda count: count + 1),
    "N1 annex digest": in_windows("/off", lines=lambda lines: lines[::-1]),
    "N1 annex chain": in_windows("", annex_previous=lambda _: "0" * 64),
    "N2": off_is_blind,
    "N3": in_windows("/off", lines=lambda lines: [*lines, "L7"]),
    "N4": in_windows("/off", lines=lambda lines: lines[1:]),
    "N5": off_is_only_blind,
    "N6": in_answers(r"incidents\?line=", items=lambda _: [{"kind": "fault"}]),
    "N7": all_page,
    "N8": NO_INCIDENTS,
    "P1 only a place that is dead": in_windows("/places", places=lambda _: [place("dead")]),
    "P1 only a place that is degraded": in_windows("/places", places=lambda _: [place("degraded")]),
    "P2": in_windows("/places", places=lambda _: []),
    "P3": NO_INCIDENTS,
    "D14": light_is_only_blind,
    "R1": in_windows("/blind", lines=lambda lines: lines[1:]),
    "R2": all_blind,
    "R3 one false poller of three hides": in_windows("", alerts=lambda alerts: alerts[1:]),
    "R3 one false poller of three fakes": in_windows("", alerts=lambda alerts: [*alerts, {"line": "L0", "e": 10**9}]),
    "M1": terms_rise,
    "T1": in_answers("status", warnings=lambda _: []),
    "T2": in_windows("", latency_ms=lambda ms: ms - 20_000),
    "H1": in_answers(r"windows/\d+/late/addendum", final=lambda _: True),
    "H2": in_answers(r"windows/\d+/late/addendum", final=lambda _: False),
    "H3": in_windows("/late", complete=lambda _: True),
    "H4 a minority": no_addenda,
    "H4 a committee": no_addenda,
    "B1 decided once, in a story": in_events("read", sha=lambda e: e["node"]),
    "E1 one wrong row": in_events("large", code=lambda _: 200),
    "E1 a sound edit": in_events("small", code=lambda _: 400),
    "E1 large edits get": in_events("large", code=lambda _: 503),
    "E2": in_events("export", rows=lambda e: e["rows"] - 1),
    "E3": in_events("export", generations=lambda _: [REFUSED]),
    "E4": in_events("export", count=lambda e: e["count"] // 2),
    "E5": in_events("export", count=lambda e: e["count"] % 10),
    "E6": in_events("export", owner=lambda _: "large 1"),
    "E7": in_events("read", lines=lambda e: [*e["lines"], "L1"]),
    "E8": in_events("read", lines=lambda e: e["lines"][1:]),
    "E9": in_events("read", lines=lambda e: [*e["lines"], f"L{STEADY + e['window'] // 3 % 800}"]),
    "E10": in_events("read", status=lambda _: "deferred"),
    "B2 every window is decided": in_events("read", final=lambda e: e["part"] != "/late/addendum"),
    "R4": NO_LINES,
    "R5": NO_LINES,
    "R6": in_events("read", lines=lambda e: [*e["lines"], "L0"]),
    "R7": NO_LINES,
    "R8": in_events("read", lines=lambda e: [*e["lines"], "L0"]),
    "T3": in_events("latest", window=lambda e: e["window"] % 100),
    "T4 a jump hides": in_events("read", lines=lambda e: e["lines"] if e["window"] % 9 else []),
    "T4 a jump fakes": in_events("read", lines=lambda _: [DEAD, "L0"]),
    "T5 the cluster keeps": in_events("status", time=lambda e: e["time"] + 10),
    "T5 status warns": in_events("status", warned=lambda _: False),
    "T5 alerts go on": NO_LINES,
    "T6 the cluster follows": in_events("status", time=lambda e: e["time"] + 10),
    "T6 alerts go on": NO_LINES,
    "V1": reads_healthy("L17"),
    "V2": alerts_too("L0"),
    "V3": in_events("write", code=lambda _: 200),
    "V4": in_events("count", count=lambda e: max(0, e["count"] - 2)),
    "V5": in_events("write", code=lambda e: 503 if e["count"] % 10 == 0 else e["code"]),
    "V6": in_events("number", number=lambda e: e["number"] % 20),
    "V7": read_again(410, 1000),
    "V8": in_events("read", code=lambda e: 404 if e["code"] == 410 else e["code"]),
    "V9": in_notes("restore", retention=lambda _: 1000),
    "V10": in_events("incidents", dark=lambda e: [int(e["t"])]),
    "V11": read_at_the_close,
    "V12": in_events("read", status=lambda _: "published"),
    "V13": read_at_the_close,
    "V14": in_events("write", code=lambda _: 200),
    "V15": in_notes("full", old=lambda _: [503]),
    "V16": read_again(500, 1),
    "V17": read_again(404, 1),
    "V18": in_notes("reread", left=lambda _: 1),
    "V19": in_notes("resumed", t=lambda e: e["t"] + 90),
    "V20": in_notes("alone", latest=lambda _: 200),
    "V21": in_notes("alone", ready=lambda _: 200),
    "V22": in_notes("renewed", after=lambda _: [200]),
    "V23": in_notes("members", listed=lambda e: e["listed"][1:]),
    "V24": in_events("removed", code=lambda _: 200),
    "V25": in_events("read", latency_ms=lambda _: 4000),
    "Q1": reads_healthy("L3"),
    "Q2": in_events("read", lines=lambda e: e["lines"] if e["part"] == "/blind" else []),
    "Q3": alerts_too("L3"),
    "Q4": reads_healthy("L24"),
    "Q5": in_events("read", places=lambda _: []),
    "Q6": in_notes("pings", counts=lambda e: {line: count + int(6 * e["t"]) for line, count in e["counts"].items()}),
    "Q7": in_notes("pings", counts=lambda e: {line: count + int(2 * e["t"]) for line, count in e["counts"].items()}),
    "Q8": reads_healthy(UNPLUGGED),
    "Q9": alerts_too(MOVING[0]),
    "Q10": alerts_too("L2"),
    "Q11": reads_healthy(DISPLACED),
    "W1": in_pages(lambda _: []),
    "W2": in_pages(lambda m: [m] * m.firing),
    "W3": in_pages(lambda m: [m] * m.firing),
    "W4": in_pages(lambda m: [m] + [replace(m, at=m.at + 1, firing=True)] * (not m.firing)),
    "W5": in_pages(lambda m: [replace(m, fields=m.fields | {"scope": "port r9/n9/p9"})]),
    "W6": in_pages(lambda m: [replace(m, fields=m.fields | {"where": "r9/n9/p9 (16 of 16)"})]),
}


def breaches(rules: dict[str, Any], name: str) -> list[Any]:
    return [value for rule, value in rules.items() if rule == name or rule.startswith(name + " ") or rule.startswith(name + ",")]


def judge_spoilt(folder: Path, name: str) -> Findings:
    rules = json.loads((folder / "rules.json").read_text())
    for story in (story for pattern, story in STORIES.items() if any(re.match(pattern, rule) for rule in rules)):
        TAMPERS[name](judge := story(folder))
        judge.judge()
        return judge
    (checker := Checker(folder)).check_reads()
    TAMPERS[name](checker)
    checker.check_annex()
    checker.check_lost_light()
    checker.check_failures()
    return checker


def prove(name: str, folders: list[Path]) -> str:
    verdict = NO_CASE
    for folder in (folder for folder in folders if (folder / "rules.json").exists()):
        if any(broken == 0 for _, broken in breaches(json.loads((folder / "rules.json").read_text()), name)):
            if any(breaches(judge_spoilt(folder, name).found, name)):
                return CAUGHT
            verdict = MISSED
    return verdict


def main(folders: list[Path]) -> bool:
    """Returns whether some rule went unproved."""
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        verdicts = dict(zip(TAMPERS, pool.map(partial(prove, folders=folders), TAMPERS), strict=True))
    for wanted in (CAUGHT, MISSED, NO_CASE):
        if names := [name for name, verdict in verdicts.items() if verdict == wanted]:
            print(f"{len(names)} {wanted}:", "; ".join(names))
    return set(verdicts.values()) != {CAUGHT}


if __name__ == "__main__":
    sys.exit(main([Path(argument) for argument in sys.argv[1:]]))
