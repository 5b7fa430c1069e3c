#!/usr/bin/env python3
"""Lets the clocks of all voters and collectors jump at once, ahead and back, as a wrong time server would. Exits 1 if a promise is broken.

Real collectors are fed samples with no time. L7 goes down before the first jump, and stays so. The other lines are healthy.
"""
from __future__ import annotations

import argparse
import contextlib
import datetime
import http.client
import random
import time
from functools import partial

from rig import FEED_PORT, FEED_TOKEN, Client, Cluster, each, main, spawn
from story import Judge, Story, tell

LINES, DEAD = 20, "L7"
WARM_UP = 40  # Seconds.
LEAP = 1024 * 7 * 86400  # As when a GPS receiver's count of weeks runs over. No certificate lasts that long.
SETTLING = 20  # Seconds beyond the wait, for the cluster to follow and its collectors to follow that.


class ClockJumps(Story):
    def keep_feeding(self, name: str) -> None:
        fails = time.time() + WARM_UP
        while not self.c.over:
            text = "".join(f"link,line=L{n} up={int(f'L{n}' != DEAD or time.time() < fails)}\n" for n in range(LINES))
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(
                    http.client.HTTPConnection(self.c.host(name), FEED_PORT, timeout=1)) as conn:
                conn.request("POST", "/write", text.encode(), {"Authorization": "Bearer " + FEED_TOKEN})
                conn.getresponse()
            time.sleep(0.5)

    def watch(self) -> None:
        client = Client(self.c, "operator")
        while not self.stopping:
            if (a := client.call(random.choice(self.c.voters), "status")).code == 200:
                self.note("status", a, time=datetime.datetime.fromisoformat(a.json["time"]).timestamp(),
                          warned=any("clock" in warning for warning in a.json.get("warnings") or []))
            if (a := client.call(random.choice(self.c.voters), "windows/latest")).code == 200:
                self.note("latest", a, window=a.json["window"])
            time.sleep(0.3)

    def jump(self, ahead: float, by: float, pick: random.Random) -> None:
        c, began, restarts = self.c, time.time(), pick.choice(["nobody", "leader", "all"])
        for who in c.procs:
            c.set_clock(who, ahead)
        time.sleep(pick.uniform(4, 8))
        nodes = {"nobody": [], "leader": [max(0, c.ask("status")["leader"])], "all": c.voters}[restarts]
        restarted = time.time()
        each(c.kill, nodes)
        for i in nodes:
            c.start(i)
        c.await_voters()
        settled = time.time() + abs(by) + max(0, -by) + SETTLING  # After it has gone back, it must also pass its last window.
        time.sleep(settled + 10 - time.time())
        self.note("jump", began=began, by=by, ahead=ahead, restarts=restarts, restarted=restarted, settled=settled)

    def leap(self) -> None:
        """Puts the voters' clocks far ahead, and right again before the cluster would follow them."""
        began = time.time()
        for ahead, seconds in (LEAP, 20), (0, 5):
            for i in self.c.voters:
                self.c.set_clock(i, ahead)
            time.sleep(seconds)
        self.note("leap", began=began)

    def run(self) -> None:
        c, pick, end = self.c, random.Random(self.o.seed), time.time() + self.o.seconds
        for name in c.names:
            c.start(name)
            spawn(self.keep_feeding, name)
        threads, ahead, direction = [spawn(self.watch), *(spawn(self.follow, i) for i in c.voters)], 0.0, pick.choice([1, -1])
        time.sleep(WARM_UP + 8)
        self.leap()
        while time.time() < end:
            by, direction = direction * pick.uniform(12, 25), -direction
            self.jump(ahead := ahead + by, by, pick)
        self.stopping, last = True, c.ask("windows/latest")["window"]
        for thread in threads:
            thread.join()
        each(partial(self.sweep, last), c.voters)
        self.finish(last)


class JumpsJudge(Judge):
    def check_story(self) -> None:
        newest = 0
        for e in self.answered("latest"):
            self.expect(e["window"] >= newest, "T3 latest never goes back, though all clocks do", e, newest)
            newest = max(newest, e["window"])
        onset = min((w for w in self.windows if DEAD in self.alerts[w]), default=self.windows[0])
        for w in range(onset, self.windows.stop):
            self.expect(self.state(DEAD, w) != "healthy", "T4 a jump hides no fault", w)
            self.expect(self.alerts[w] <= {DEAD}, "T4 a jump fakes no fault", w, self.alerts[w])
        for leap in self.events["leap"]:
            for w in range(int(leap["began"]), int(leap["t"]) - 3):
                self.expect(self.state(DEAD, w) == "alert" and self.first[w, ""]["status"] == "published",
                            "T5 alerts go on while the clocks are past every certificate's end", w, leap)
        for jump in self.events["jump"]:
            early = [s for s in self.answered("status") if jump["began"] + 2 < s["began"] < jump["restarted"]]
            for s in early:
                self.expect(abs(s["time"] - s["ended"] - jump["ahead"] + jump["by"]) < 3, "T5 the cluster keeps its own time at first", s, jump)
            self.expect(any(s["warned"] for s in early), "T5 status warns of a jump", jump)
            for s in (s for s in self.answered("status") if jump["settled"] < s["began"] < jump["t"]):
                self.expect(abs(s["time"] - s["ended"] - jump["ahead"]) < 3, "T6 the cluster follows after its wait", s, jump)
            for w in range(int(jump["settled"] + jump["ahead"]), int(jump["t"] + jump["ahead"]) - 3):
                self.expect(w in self.windows and self.state(DEAD, w) == "alert" and self.first[w, ""]["status"] == "published",
                            "T6 alerts go on after a jump", w, jump)


def play(options: argparse.Namespace) -> None:
    with Cluster(lines=LINES, keep=options.out) as cluster:
        ClockJumps(cluster, options).run()


if __name__ == "__main__":
    main(lambda _: tell(__doc__, play, JumpsJudge))
