#!/usr/bin/env python3
"""Plays what docs/recovery.md describes, in a seeded order, while faults come and go and an editor writes. Exits 1 if a promise is broken.

Real collectors with disks of their own are fed. One of each committee hides every fault, so that a single lost report loses one.
"""
from __future__ import annotations

import argparse
import itertools
import math
import os
import random
import shutil
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from rig import PORT, Client, Cluster, HarnessError, Node, each, main, sh, sleep_until, spawn, until
from story import Json, Judge, Story, tell

LINES, PER_LINE = 60, 3
ACTS = ("outage", "relapse", "corrupt", "rot", "restore", "vouch", "stop_safely", "isolate", "fill", "renew", "replace", "power")
DARK = {f"L{n}" for n in range(20, 30)}  # A node that stays down, so that an incident is always open.
RESUMING = 45  # Seconds in which a cluster must be back, once it has what it needs.
VOUCHING = 40  # Seconds that a bare majority must have run.
ROOM = 40 << 20  # Bytes: under the least reserve.
NOTES = Path("/dev/shm")  # Where voters keep the proof that their machines have not rebooted.


def down(line: str, window: int) -> bool:
    return line in DARK or line[-1] == "7" and (window + int(line[1:]) // 10) % 2 == 0


class Recoveries(Story):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.pick, self.unused, self.failing = random.Random(options.seed), len(cluster.voters), False
        self.hiders = [members[0] for members in cluster.committees()]

    # Clients

    def fields(self, name: str, line: str, window: int) -> str:
        return f"up={int(name in self.hiders or not self.failing or not down(line, window))}"

    def fed(self, name: str, window: int, lines: list[str]) -> None:
        if name not in self.hiders:
            self.note("fed", who=name, window=window, lines=lines)

    def keep_writing(self) -> None:
        """Every try has a count of its own, so that a read shows which one it was."""
        client, late = Client(self.c, "operator"), Client(self.c, "operator")
        for count in itertools.takewhile(lambda _: not self.stopping, itertools.count(2, 2)):
            node, position = random.choice(self.c.voters), client.call(random.choice(self.c.voters), "position")
            a = client.call(node, "inventory", {"put": [{"line": "L0", "count": str(count)}]}, "PATCH", 7)
            self.note("write", a, count=count, overtaken=False)
            if count % 6 == 0 and a.code == position.code == 200:
                late.headers["Quorvet-Position"] = str(position.json["position"])
                a = late.call(random.choice(self.c.voters), "inventory", {"put": [{"line": "L0", "count": str(count - 1)}]}, "PATCH", 7)
                self.note("write", a, count=count - 1, overtaken=True)
            elif count % 6 == 2:
                a = client.call(node, "silences", {"place": {"line": "L8"}, "seconds": 5, "reason": str(count)}, timeout=7, key=str(count))
                self.note("number", a, what="silence", number=a.json["id"] if a.code == 200 else 0, of=count)
            time.sleep(0.7)

    def watch(self) -> None:
        client, seq = Client(self.c, "operator"), 0
        while not self.stopping:
            a = client.call(node := random.choice(self.c.voters), "inventory?line=L0")
            self.note("count", a, count=int(a.json["items"][0].get("labels", {}).get("count", 0)) if a.code == 200 else 0)
            if (a := client.call(node, "windows/latest")).code == 200:
                self.note("latest", a, window=a.json["window"])
            if (a := client.call(node, f"events?after={max(0, seq - 3)}")).code == 200:
                for event in a.json["items"]:
                    self.note("number", a, what="event", number=(seq := event["seq"]), of=event)
            if (a := client.call(node, "incidents?state=live")).code == 200:
                self.note("incidents", a, dark=[i["id"] for i in a.json["items"] if i["kind"] == "fault" and i["lines"] >= len(DARK)])
                for i in a.json["items"]:
                    self.note("number", a, what="incident", number=i["id"], of=i["kind"] == "outage")
            time.sleep(0.5)

    # Steps

    def some(self, count: int) -> list[int]:
        """Half of the time, the leader is among them."""
        voters, leader = self.pick.sample(self.c.voters, len(self.c.voters)), self.c.ask("status")["leader"]
        return (sorted(voters, key=lambda i: bool(i != leader)) if self.pick.random() < 0.5 else voters)[:count]

    def most(self) -> list[int]:
        return self.some(self.pick.randint(len(self.c.voters) // 2 + 1, len(self.c.voters)))

    @staticmethod
    def forget_notes() -> None:
        for note in NOTES.iterdir():
            shutil.rmtree(note) if note.is_dir() else note.unlink()

    def cut_power(self, nodes: list[Node]) -> None:
        c = self.c
        each(c.pause, nodes)
        time.sleep(0.05)
        for who in nodes:
            copy = c.copy_disk(who)
            c.plug(who, False)
            c.kill(who)
            c.replace_disk(who, copy)
            c.plug(who, True)

    def resumes(self, after: str, voters: Iterable[int], seconds: float = RESUMING) -> None:
        """Notes whether some voters all come to give a window that closes from now on."""
        window, began, client = self.c.now_window(), time.time(), Client(self.c, "reader")
        try:
            until(after, lambda: all(client.call(i, "windows/latest").code == 200 and client.call(i, f"windows/{window}").code in (200, 410)
                                     and client.call(i, f"windows/{self.c.now_window() - 3}").code == 200 for i in voters), 3 * seconds)
        finally:
            self.note("resumed", after=after, began=began, allowed=seconds)

    def insist(self, *args: object) -> None:
        until(str(args), lambda: not self.c.cli(*args, check=False).returncode, 60, 1)

    def swap(self, old: int) -> None:
        c, new = self.c, self.unused
        self.unused += 1
        self.insist("admin", "add-aggregator", f"{c.host(new)}:{PORT}@site{old % 3}")
        c.start(new)
        spawn(self.follow, new)
        self.insist("admin", "promote", new)
        c.voters.append(new)
        c.aggregators.append(new)
        self.insist("admin", "remove-aggregator", old)
        c.voters.remove(old)
        c.aggregators.remove(old)
        self.resumes("a change of voters", c.voters)
        self.note("removed", c.operator.call(old, "windows/latest"))
        c.kill(old)
        self.note("members", listed=sorted(a["index"] for a in c.ask("status")["aggregators"] if a["voter"]), wanted=sorted(c.voters))

    # Acts

    def outage(self) -> None:
        """Most voters fail, and collectors restart or lose their power meanwhile."""
        c, nodes, how = self.c, self.most(), self.pick.choice(["kill", "pause", "cut"])
        bring_back = self.take_away(how, nodes)
        began, restarted = time.time(), self.pick.sample(c.names, self.pick.choice([0, 2, len(c.names)]))
        for name in restarted:
            time.sleep(self.pick.uniform(0, 4))
            self.note("restart", who=name, how=(way := self.pick.choice(["stop", "kill", "power"])))
            self.cut_power([name]) if way == "power" else c.kill(name, signal.SIGTERM if way == "stop" else signal.SIGKILL)
            c.start(name)
        sleep_until(began + self.pick.uniform(20, 40))
        self.note("outage", began=began, how=how, nodes=nodes)
        bring_back()
        self.resumes("an outage", c.voters)

    def relapse(self) -> None:
        """Just as a short outage ends, those that stayed up fail, with the reports that they were given meanwhile."""
        c, nodes = self.c, self.some(len(self.c.voters) // 2 + 1)
        bring_back = self.take_away(how := self.pick.choice(["kill", "pause", "cut"]), nodes)
        time.sleep(self.pick.uniform(3, 13))
        bring_back()
        time.sleep(after := self.pick.uniform(0, 1.5))
        bring_back = self.take_away(then := self.pick.choice(["kill", "pause", "cut"]), [i for i in c.voters if i not in nodes])
        self.note("relapse", how=how, after=after, then=then)
        time.sleep(self.pick.uniform(0, 14))
        bring_back()
        self.resumes("a relapse", c.voters)

    def power(self) -> None:
        c = self.c
        self.cut_power([*c.voters, *c.names])
        self.forget_notes()
        began = time.time()
        nodes: list[Node] = [*c.voters, *c.names]
        for who in self.pick.sample(nodes, len(nodes)):
            time.sleep(self.pick.uniform(0, 1.5))
            c.start(who)
        self.note("power", began=began)
        self.resumes("a power cut", c.voters)

    def flush(self, i: int) -> None:
        """A restart moves a store's log into a table."""
        self.c.kill(i)
        self.c.start(i)
        self.c.await_voters()
        time.sleep(2)

    def spoil(self, i: int, pattern: str) -> None:
        files = [file for file in sorted((self.c.home(i) / "data/store").glob(pattern)) if file.stat().st_size > 32]
        with open(file := self.pick.choices(files, [file.stat().st_size for file in files])[0], "r+b") as handle:
            handle.seek(at := self.pick.randrange(file.stat().st_size - 16))
            before = handle.read(16)
            handle.seek(at)
            handle.write(bytes(byte ^ 0x55 for byte in before))
        self.note("spoilt", node=i, file=file.name, at=at)

    def corrupt(self) -> None:
        """Spoils a few bytes of any file of a stopped voter's store."""
        (i,) = self.some(1)
        self.flush(i)
        self.c.kill(i)
        self.spoil(i, self.pick.choice(["*.sst", "*.log", "MANIFEST-*"]))
        self.c.start(i)
        self.reread(i)
        self.resumes("corruption", self.c.voters)

    def rot(self) -> None:
        """Spoils a table on all voters but one, while they run. Each checks its tables a minute after its start."""
        nodes = self.some(len(self.c.voters) - 1)
        for i in nodes:
            self.flush(i)
        for i in nodes:
            self.spoil(i, "*.sst")
        time.sleep(65)
        each(self.reread, self.c.voters)
        self.resumes("corruption of most voters", self.c.voters)

    def reread(self, node: int) -> None:
        client, began, window, last = Client(self.c, "reader"), time.time(), self.first, self.c.now_window() - 2
        while window <= last and time.time() < began + 2 * RESUMING:
            if (done := self.read(client, node, window, "").code in (200, 410)):
                window += 1
            time.sleep(0.2 * (not done))
        self.note("reread", node=node, left=last + 1 - window)

    def restore(self) -> None:
        """Restores two backups on two voters, the newer one last."""
        c, files = self.c, [self.c.dir / f"{time.time():.0f}.{n}.backup" for n in (1, 2)]
        c.cli("admin", "retain", "400d")
        c.cli("backup", files[0])
        time.sleep(3)
        began = time.time()
        c.cli("backup", files[1])
        saved = time.time()
        time.sleep(self.pick.uniform(4, 15))
        each(c.kill, c.voters)
        stopped = time.time()
        for i in c.voters:
            c.replace_disk(i, None)
            (c.home(i) / "data/lost+found").rmdir()
        for file, i in list(zip(files, self.pick.sample(c.voters, 2)))[self.pick.randrange(2):]:
            c.cli("restore", file, c.home(i))
        each(c.start, c.voters)
        self.resumes("a restore", c.voters)
        self.note("restore", began=began, saved=saved, stopped=stopped, retention=c.ask("retention")["windows"])

    def vouch(self) -> None:
        """All voters lose their power, and a minority never returns."""
        c, lost = self.c, self.some(self.pick.randint(1, len(self.c.voters) // 2))
        rest = [i for i in c.voters if i not in lost]
        self.cut_power(list(c.voters))
        self.forget_notes()
        began = time.time()
        each(c.start, rest)
        time.sleep(8)
        self.note("unvouched", began=began)
        self.insist("vouch", "--yes")
        self.resumes("a vouch", rest, RESUMING + VOUCHING * (len(lost) > 1))
        for old in lost:
            self.swap(old) if old == lost[-1] else c.start(old)

    def replace(self) -> None:
        self.swap(self.some(1)[0])

    def stop_safely(self) -> None:
        """With another voter down or cut off, or none, reboots each one of which status says that it is safe to stop."""
        c, away, how = self.c, self.some(self.pick.randrange(2)), self.pick.choice(["kill", "cut"])
        bring_back = self.take_away(how, away)
        time.sleep(3)
        for i in (rest := [i for i in self.some(len(c.voters)) if i not in away])[:3]:
            if (a := c.operator.call(self.pick.choice(rest), "status")).code == 200 and a.json["aggregators"][c.voters.index(i)]["safe_to_stop"]:
                began = time.time()
                c.kill(i, signal.SIGTERM)
                self.forget_notes()
                self.resumes("a safe stop", [other for other in rest if other != i], 10)
                c.start(i)
                self.resumes("the start after a safe stop", rest)
                self.note("reboot", began=began)
        bring_back()
        self.resumes("an absence", c.voters)

    def isolate(self) -> None:
        c, (i,) = self.c, self.some(1)
        c.cut(i, c.aggregators)
        time.sleep(13)
        reader = Client(c, "reader")
        self.note("alone", operator=c.operator.call(i, "retention", {"windows": 0}, timeout=15).code,
                  latest=reader.call(i, "windows/latest", timeout=15).code, stale=reader.call(i, "incidents?stale=true").code,
                  ready=reader.call(i, "/readyz").code)
        c.cut(i, [])
        self.resumes("a cut", c.voters)

    def fill(self) -> None:
        c, nodes = self.c, self.most()
        for data in (c.home(i) / "data" for i in nodes):
            sh(f"fallocate -l {shutil.disk_usage(data).free - ROOM} '{data}/filler'")
        time.sleep(15)
        began = time.time()
        time.sleep(self.pick.uniform(10, 25))
        self.note("full", began=began, old=[Client(c, "reader").call(i, f"windows/{self.first}").code for i in c.voters])
        for i in nodes:
            os.remove(c.home(i) / "data/filler")
        self.resumes("more room", c.voters)

    def renew(self) -> None:
        c, old = self.c, Client(self.c, collector=self.pick.choice(self.c.names))
        before = old.call(node := self.pick.choice(c.voters), "assignment").code
        c.cli("admin", "renew", "--all")
        self.insist("admin", "renew", "--finish")
        self.resumes("a renewal", c.voters)
        self.note("renewed", before=before, after=[old.call(i, "assignment").code for i in (node, *c.voters)])

    def run(self) -> None:
        c, end = self.c, time.time() + self.o.seconds
        for name in c.names:
            c.start(name)
            spawn(c.keep_feeding, name, partial(self.fields, name), self.fed)
        until("no blind line", lambda: c.ask("windows/latest")["blind_lines"] == 0, 90)
        time.sleep(25)
        self.failing, self.first = True, c.now_window() + 3
        threads = [spawn(self.keep_writing), spawn(self.watch), *(spawn(self.follow, i) for i in c.voters)]
        time.sleep(8)
        try:
            for act in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(self.pick.sample(self.o.acts, len(self.o.acts)))):
                began = time.time()
                getattr(self, act)()
                self.note("act", act=act, began=began)
                time.sleep(self.pick.choice([1, 5, 12]))
        except HarnessError:
            print(c.cli("status", check=False).stdout)
            raise
        self.stopping, last = True, c.now_window()
        for thread in threads:
            thread.join()
        each(partial(self.sweep, last), c.voters)
        self.finish(last)


class RecoveriesJudge(Judge):
    def describe(self, detail: object) -> str:
        if not isinstance(detail, int) or detail not in self.windows:
            return str(detail)
        at = self.close(detail)
        return f"{detail} {[(a['act'], round(a['began'] - at), round(a['t'] - at)) for a in self.events['act'] if a['began'] - 12 < at < a['t'] + 12]}"

    def kept(self) -> Iterable[int]:
        """A late list that is open at a backup is lost too, and one can be for the minutes after an outage."""
        gone = {r["window"] for r in self.events["read"] if r["code"] == 410 and r["part"] == "/late" and any(
            self.close(r["window"]) < e["t"] and e["began"] < self.close(r["window"]) + 300 for e in self.events["restore"])}
        return [w for w in self.windows if w not in gone and not any(e["began"] - 3 < self.close(w) < e["t"] for e in self.events["restore"])]

    def undone(self, event: Json, by: float) -> bool:
        return any(e["began"] < event["ended"] and event["began"] < e["stopped"] < by for e in self.events["restore"])

    def check_lines(self) -> None:
        fed = Counter((e["window"], line) for e in self.events["fed"] for line in e["lines"])
        for w in self.kept():
            for line in (f"L{n}" for n in range(LINES) if (w, "/blind") in self.first):
                state = "blind" if self.first[w, "/blind"]["all"] and line not in self.alerts[w] else self.state(line, w)
                if down(line, w) and fed[w, line] > PER_LINE // 2:
                    self.expect(state == "alert", "V1 no confirmed fault is lost in a recovery", line, state, w)
                elif line not in DARK and line[-1] != "7":
                    self.expect(state != "alert", "V2 no recovery fakes a fault", line, w)

    def check_ledger(self) -> None:
        writes = self.events["write"]
        for e in (e for e in writes if e["overtaken"]):
            self.expect(e["code"] != 200 or any(self.undone(other, e["ended"]) for other in writes if other["count"] == e["count"] + 1),
                        "V3 an overtaken change is refused", e)
        for r in self.answered("count"):
            sure = [e["count"] for e in writes if e["code"] == 200 and e["ended"] < r["began"] and not self.undone(e, r["ended"])]
            possible = {e["count"] for e in writes if e["code"] in (0, 200, 504) and e["began"] < r["ended"]}
            self.expect(r["count"] >= max(sure, default=0), "V4 a confirmed edit outlasts every recovery", r, sure[-1:])
            self.expect(r["count"] in possible | {0}, "V5 a refused edit never shows", r)
        meant: dict[tuple[str, int], object] = {}
        for e in self.answered("number"):
            self.expect(meant.setdefault((e["what"], e["number"]), e["of"]) == e["of"], "V6 no number is used again", e)

    def check_restores(self) -> None:
        read_at, gone_at = defaultdict[int, float](lambda: math.inf), {}
        for r in (r for r in self.events["read"] if r["part"] == ""):
            if r["code"] == 200:
                read_at[r["window"]] = min(read_at[r["window"]], r["ended"])
            elif r["code"] == 410:
                gone_at[r["window"]] = r["ended"]
        for w in self.windows:
            self.expect(w not in gone_at or any(e["began"] < read_at[w] and self.close(w) < e["t"] and e["stopped"] < gone_at[w]
                                                for e in self.events["restore"]), "V7 the latest backup's windows are all restored", w)
        for e in self.events["restore"]:
            for r in (r for r in self.events["read"] if r["began"] > e["t"] and e["saved"] + 1 < self.close(r["window"]) < e["stopped"]):
                self.expect(r["code"] not in (200, 404), "V8 windows since the backup are gone", r)
            self.expect(not e["retention"], "V9 a restore lifts the retention", e)
            before = [r["dark"] for r in self.answered("incidents") if r["ended"] < e["began"]]
            for r in [r for r in self.answered("incidents") if r["began"] > e["t"]][:3] if before else []:
                self.expect(set(before[-1]) <= set(r["dark"]), "V10 a restore brings open incidents back", r, before[-1])

    def decided_in(self, span: Json) -> list[int]:
        """The windows that closed in a span of time, and were read in it."""
        return [r["window"] for r in self.answered("read") if span["began"] + 1 < self.close(r["window"]) and r["ended"] < span["t"]]

    def check_stops(self) -> None:
        for e in self.events["outage"]:
            self.expect(not self.decided_in(e), "V11 a minority decides nothing", e)
            for w in (w for w in self.kept() if e["began"] + 1 < self.close(w) < e["t"] - 16 and (w, "/blind") in self.first):
                record = self.first[w, ""]
                self.expect(record["status"] == "deferred" and not record["lines"] and self.first[w, "/blind"]["all"],
                            "V12 an outage's older windows are deferred, empty and blind", record, w)
        for e in self.events["reboot"]:
            for w in (w for w in self.kept() if e["began"] < self.close(w) < e["t"] and (w, "") in self.first):
                self.expect(self.first[w, ""]["latency_ms"] < 3000, "V25 a safe reboot holds up no window", self.first[w, ""]["latency_ms"], w)
        for e in self.events["unvouched"]:
            self.expect(not self.decided_in(e), "V13 after a power cut, nothing is decided without every voter or a vouch", e)
        for e in self.events["full"]:
            edits = [w for w in self.answered("write") if e["began"] < w["began"] and w["ended"] < e["t"]]
            self.expect(not self.decided_in(e) and not edits, "V14 at most voters' reserves, windows and edits stop", e, edits[:1])
            self.expect(set(e["old"]) <= {200, 410}, "V15 at most voters' reserves, reads work", e)

    def check_story(self) -> None:
        self.check_lines()
        self.check_ledger()
        self.check_restores()
        self.check_stops()
        for r in self.events["read"]:
            self.expect(r["code"] in (200, 404, 410, 503, 0, -1), "V16 damage answers 503, if anything", r)
            if r["code"] == 404 and (first := self.first.get((r["window"], r["part"]))):
                self.expect(r["began"] < first["ended"] or self.undone(first, r["ended"]), "V17 a recovering voter calls no decided window undecided", r)
        for e in self.events["reread"]:
            self.expect(not e["left"], "V18 a corrupt store is repaired from its peers", e)
        for e in self.events["resumed"]:
            self.expect(e["t"] - e["began"] < e["allowed"], f"V19 windows go on, after {e['after']}", e)
        for e in self.events["alone"]:
            self.expect(e["operator"] == e["latest"] == 503 and e["stale"] == 200, "V20 a cut-off voter gives only stale answers", e)
            self.expect(e["ready"] == 503, "V21 a cut-off voter is not ready", e)
        for e in self.events["renewed"]:
            self.expect(e["before"] == 200 and 200 not in e["after"], "V22 a finished renewal ends old certificates", e)
        for e in self.events["members"]:
            self.expect(e["listed"] == e["wanted"], "V23 status lists the voters that are left", e)
        for e in self.events["removed"]:
            self.expect(e["code"] != 200, "V24 a removed voter gives no latest window", e)


def play(options: argparse.Namespace) -> None:
    sh(f"mount -t tmpfs tmpfs {NOTES}")  # Only this run's namespace sees it.
    with Cluster(voters=options.voters, lines=LINES, collectors=2 * PER_LINE, per_line=PER_LINE, disks=True, keep=options.out) as cluster:
        Recoveries(cluster, options).run()


if __name__ == "__main__":
    main(lambda _: tell(__doc__, play, RecoveriesJudge, ACTS))
