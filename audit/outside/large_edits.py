#!/usr/bin/env python3
"""Puts every line of a large inventory again and again while aggregators fail, and judges the record. Exits 1 if a promise is broken.

Each large edit is a generation, which fixes every line's label, address and port. So an export shows at once if it has parts of two.
Every second generation also rewires all lines, and adds or retires the spare ones. Small edits go on beside them.
"""
from __future__ import annotations

import argparse
import csv
import io
import itertools
import random
import time
from collections import Counter
from typing import Any

from rig import Answer, Client, Cluster, each, keep_reporting, main, sleep_until, spawn, until
from story import UNSURE, Json, Judge, Story, tell

STEADY, SPARE = 80_000, 4_000  # An edit of over 65,536 lines is built in steps.
REFUSED = -1  # The generation of the edits that have a wrong row.
FAULTS = ("kill", "kill", "pause", "cut", "wipe", "most", "merger")


def row(n: int, generation: int) -> dict[str, str]:
    return {"line": f"L{n}", "region": "north", "node": f"n{n // 960}", "port": f"p{n // 48}-{generation // 2}",
            "address": f"10.{100 + 2 * (generation % 20) + n // 62_500}.{n // 250 % 250}.{n % 250 + 1}", "generation": str(generation)}


def has_spares(generation: int) -> bool:
    return generation // 2 % 2 == 0


def faulty(window: int) -> set[str]:
    """A hundred steady lines, and five spare ones."""
    return {f"L{n}" for n in range(window // 3 % 800, STEADY + SPARE, 800)}


def summarize(export: str) -> Json:
    rows = list(csv.DictReader(io.StringIO(export)))
    generations = Counter(int(r["generation"]) for r in rows)
    mismatched = sum(not row(int(r["line"][1:]), int(r["generation"])).items() <= r.items() for r in rows)
    first: dict[str, str] = next((r for r in rows if r["line"] == "L0"), {})
    return {"generations": list(generations), "mismatched": mismatched, "rows": len(rows), "lines": len({r["line"] for r in rows}),
            "count": int(first.get("count") or 0), "owner": first.get("owner", "")}


class LargeCluster(Cluster):
    @staticmethod
    def row(n: int) -> dict[str, str]:
        return row(n, 0)


class LargeEdits(Story):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.reported: set[tuple[str, int]] = set()

    def told(self, name: str, _: int, body: Json, __: list[str], a: Answer) -> None:
        if a.code == 202 and (name, body["window"]) not in self.reported:
            self.reported.add((name, body["window"]))
            self.note("report", a, who=name, window=body["window"], lines=list(body["p"]))

    def send(self, client: Client, kind: str, body: Json, **fields: object) -> None:
        """Repeats an edit until it has a sure answer. One that is sent back with 412 has changed nothing."""
        while not self.c.over:
            a = client.call(random.choice(self.c.voters), "inventory", body, "PATCH", 60)
            self.note(kind, a, answer=a.text[:300], first_window=a.json.get("first_window") if a.code == 200 else None, **fields)
            if a.code not in (*UNSURE, 412):
                return
            time.sleep(0.5)

    def edit_all(self) -> None:
        client, pick = Client(self.c, "operator"), random.Random(self.o.seed)
        for generation in itertools.takewhile(lambda _: not self.stopping, itertools.count(1)):
            if pick.random() < 0.25:
                wrong = [row(n, 0) | {"generation": str(REFUSED)} for n in range(STEADY)]
                wrong[pick.randrange(STEADY - 100, STEADY)]["address"] = "#N/A"
                self.send(client, "large", {"put": wrong, "accept_risks": True}, generation=REFUSED, owner="")
            puts = [row(n, generation) for n in range(STEADY + SPARE * has_spares(generation))]
            puts[0]["owner"] = f"large {generation}"
            retire = [] if has_spares(generation) else [f"L{n}" for n in range(STEADY, STEADY + SPARE)]
            self.send(client, "large", {"put": puts, "retire": retire, "accept_risks": True}, generation=generation, owner=puts[0]["owner"])
            time.sleep(pick.choice([0, 1, 5 * self.c.window]))

    def edit_one(self) -> None:
        client = Client(self.c, "operator")
        for count in itertools.takewhile(lambda _: not self.stopping, itertools.count(1)):
            owner = f"small {count}"
            self.send(client, "small", {"put": [{"line": "L0", "count": str(count), "owner": owner}]}, count=count, owner=owner)
            time.sleep(0.7)

    def export(self, client: Client, node: int) -> Answer:
        a = client.call(node, "inventory?format=csv", timeout=30)
        self.note("export", a, node=node, **(summarize(a.text) if a.code == 200 else {}))
        return a

    def keep_exporting(self) -> None:
        client = Client(self.c, "reader")
        while not self.stopping:
            self.export(client, random.choice(self.c.voters))
            time.sleep(1.5)

    def fail(self, how: str, pick: random.Random) -> None:
        c, leader = self.c, until("a leader", lambda: (leader := self.c.ask("status")["leader"]) >= 0 and [leader])
        nodes = {"most": c.voters, "merger": c.mergers}.get(how, leader if pick.random() < 0.7 else [pick.choice(c.voters)])
        began, seconds = time.time(), pick.choice([0.5, 3, 8])
        hurt, heal = {"pause": (c.pause, c.resume), "cut": (lambda i: c.cut(i, c.aggregators), lambda i: c.cut(i, []))}.get(how, (c.kill, c.start))
        each(hurt, nodes)
        if how == "wipe":
            c.replace_disk(nodes[0], None)
        time.sleep(seconds)
        each(heal, nodes)
        c.await_voters()
        self.note("fault", how=how, nodes=nodes, began=began)

    def sweep(self, last: int, node: int) -> None:
        client = Client(self.c, "reader")
        until("a last export", lambda: self.export(client, node).code == 200)
        super().sweep(last, node)

    def run(self) -> None:
        c, pick = self.c, random.Random(f"{self.o.seed} faults")
        for name in c.names:
            spawn(keep_reporting, c, name, lambda w, lines: {"p": dict.fromkeys(sorted(faulty(w).intersection(lines)), 1e-13)}, self.told)
        sleep_until(c.close_of(self.first))
        threads = [spawn(self.edit_all), spawn(self.edit_one), spawn(self.keep_exporting)] + [spawn(self.follow, i) for i in c.voters]
        end = time.time() + self.o.seconds
        while time.time() < end:
            time.sleep(pick.uniform(2, 14))
            self.fail(pick.choice(FAULTS), pick)
        self.stopping, last = True, c.now_window()
        for thread in threads:
            thread.join()
        each(lambda node: self.sweep(last, node), c.voters)
        self.finish(last)


class EditsJudge(Judge):
    def possible(self, kind: str, field: str, export: Json) -> set[Any]:
        """The values that an export may show: the last that was confirmed or shown before it, and those sent since that may have been made."""
        least = max((e[field] for e in self.answered(kind) if e["ended"] < export["began"]), default=0)
        made = {e[field] for e in self.events[kind] if e["began"] < export["ended"] and e["code"] in (200, 0, 504)}
        return {value for value in made | {0} if value >= least}

    def check_edits(self) -> None:
        for e in self.events["large"] + self.events["small"]:
            if e.get("generation") == REFUSED:
                self.expect(e["code"] in (400, *UNSURE), "E1 one wrong row refuses a large edit", e)
            else:
                self.expect(e["code"] in (200, 412, *UNSURE), "E1 a sound edit or its repeat is never called wrong", e)
        self.expect(sum(e["first_window"] is not None for e in self.answered("large")) >= 2, "E1 large edits get through")

    def check_exports(self) -> None:
        exports, edits = self.answered("export"), self.events["large"] + self.events["small"]
        for e in exports:
            generation = max(e["generations"], default=0)
            self.expect(len(e["generations"]) == 1 and not e["mismatched"] and e["rows"] == e["lines"] == STEADY + SPARE * has_spares(generation),
                        "E2 an export has all of a large edit or none", e)
            self.expect(generation in self.possible("large", "generation", e), "E3 a confirmed large edit is kept, and a refused one never shows", e)
            self.expect(e["count"] in self.possible("small", "count", e), "E4 a large edit undoes no small one", e)
            earlier = [old for old in exports if old["ended"] < e["began"]]
            self.expect(all(max(old["generations"], default=0) <= generation and old["count"] <= e["count"] for old in earlier), "E5 exports never go back", e)
            written = max((w["ended"] for w in edits if w["owner"] == e["owner"] and e["owner"]), default=0)
            self.expect(not any(w["code"] == 200 and written < w["began"] and w["ended"] < e["began"] for w in edits),
                        "E6 of two edits of one value, the later stands", e)

    def retired_windows(self) -> set[int]:
        """Those from the first window of an edit that retired the spare lines, until the next that adds them was sent."""
        end, retired = self.end, set[int]()
        for e in (e for e in self.answered("large") if e["generation"] % 4 == 2 and e["first_window"]):
            back = min((later["began"] for later in self.events["large"] if later["generation"] >= e["generation"] + 2), default=end["t"])
            retired.update(range(e["first_window"], int(back / end["window"]) - 1))
        return retired

    def check_windows(self) -> None:
        retired, votes = self.retired_windows(), Counter((e["window"], line) for e in self.events["report"] for line in e["lines"])
        for w in self.windows:
            self.expect(self.alerts[w] <= faulty(w), "E7 no false alert, amid large edits", w, sorted(self.alerts[w] - faulty(w))[:3])
            for line in faulty(w):
                if int(line[1:]) < STEADY and votes[w, line] >= 2:
                    self.expect(line in self.alerts[w], "E8 no clear fault is lost, amid large edits", line, w)
                elif int(line[1:]) >= STEADY and w in retired:
                    self.expect(line not in self.alerts[w], "E9 a large edit retires its lines from its first window", line, w)
            close = self.close(w)
            if not any(f["how"] in ("most", "merger") and f["began"] < close + 15 and close < f["t"] + 20 for f in self.events["fault"]):
                self.expect(self.first[w, ""]["status"] == "published", "E10 a large edit defers no window", w, self.first[w, ""]["latency_ms"])
                self.expect(self.first[w, ""]["latency_ms"] < 3000, "NOTE a set took 3 s, amid large edits", w, self.first[w, ""]["latency_ms"])

    def check_story(self) -> None:
        self.check_edits()
        self.check_exports()
        self.check_windows()


def play(options: argparse.Namespace) -> None:
    with LargeCluster(voters=3, mergers=1, lines=STEADY + SPARE, collectors=6, window=2, keep=options.out) as cluster:
        LargeEdits(cluster, options).run()


if __name__ == "__main__":
    main(lambda _: tell(__doc__, play, EditsJudge))
