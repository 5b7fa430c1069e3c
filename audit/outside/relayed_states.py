#!/usr/bin/env python3
"""Sends links' states through one relay, each only when it changes, while that relay and its collectors fail. Exits 1 if a promise is broken.

No later poll mends a lost write here.
"""
from __future__ import annotations

import argparse
import http.client
import random
import signal
import time
from functools import partial

from rig import FEED_PORT, FEED_TOKEN, Cluster, Node, each, main, sleep_until, spawn
from story import Json, Judge, Story, tell

LINES, RELAY = 60, "r100"
WARM_UP = 45  # Seconds.
CALM = 15  # Seconds after a failure, by which every member has linked again and caught up.
SILENCE = 5  # Seconds after which no line of a silent relay is healthy.
FAULTS = ("relay:kill", "relay:stop", "relay:power", "relay:power", "relay:pause", "relay:isolate", "relay:wipe",
          "one:kill", "one:wipe", "all:kill", "all:power", "all:pause", "voters:kill", "voters+relay:kill")


class RelayedStates(Story):
    def write(self, text: str) -> bool:
        conn = http.client.HTTPConnection(self.c.host(RELAY), FEED_PORT, timeout=1)
        try:
            conn.request("POST", "/write", text.encode(), {"Authorization": "Bearer " + FEED_TOKEN})
            return conn.getresponse().status < 300
        except (OSError, http.client.HTTPException):
            return False
        finally:
            conn.close()

    def send_states(self, states: dict[str, str]) -> None:
        began, text = time.time(), "".join(f'onu,line={line} state="{state}" {time.time_ns()}\n' for line, state in states.items())
        while not self.write(text) and not self.c.over:
            time.sleep(0.2)
        self.note("write", began=began, states=states)

    def keep_changing(self) -> None:
        """The lines that end in 0 never fail."""
        pick, states = random.Random(self.o.seed), {f"L{n}": "online" for n in range(LINES)}
        self.send_states(states)
        time.sleep(WARM_UP)
        while not self.stopping:
            line = pick.choice([line for line in states if line[-1] != "0"])
            states[line] = "offline" if states[line] == "online" and pick.random() < 0.5 else "online"
            self.send_states({line: states[line]})
            time.sleep(pick.uniform(0, 0.8))

    def keep_polling(self) -> None:
        """A state holds only while its line has other samples."""
        while not self.c.over:
            sleep_until((self.c.now_window() + 1.3) * self.c.window)
            self.write("".join(f"link,line=L{n} rx_power_dbm={random.uniform(-19.1, -18.9):.2f} {time.time_ns()}\n" for n in range(LINES)))

    def restart(self, who: Node, how: str, seconds: float) -> None:
        c, copy = self.c, None
        if how == "power":
            c.pause(who)
            time.sleep(0.05)
            copy = c.copy_disk(who)
        c.kill(who, signal.SIGTERM if how == "stop" else signal.SIGKILL)
        if how in ("power", "wipe"):
            c.replace_disk(who, copy)
        time.sleep(seconds)

    def fail(self, fault: str, pick: random.Random) -> None:
        c, (group, how), seconds = self.c, fault.split(":"), pick.choice([0.3, 3, 9, 14])
        groups: dict[str, list[Node]] = {"relay": [RELAY], "one": [pick.choice(c.names)], "all": [*c.names], "voters": [*c.voters],
                                         "voters+relay": [RELAY, *c.voters]}
        nodes, began = groups[group], time.time()
        if how == "pause":
            each(c.pause, nodes)
            time.sleep(seconds)
            each(c.resume, nodes)
        elif how == "isolate":
            c.cut(RELAY, c.names)
            time.sleep(seconds)
            c.cut(RELAY, [])
        else:
            each(lambda who: self.restart(who, how, seconds), nodes)
            for who in nodes:
                c.start(who)
        c.await_voters()
        self.note("fault", group=group, how=how, began=began, seconds=seconds)

    def run(self) -> None:
        c, pick = self.c, random.Random(f"{self.o.seed} faults")
        c.ask("metric-configs", {"text": "version: 1\nmetrics: {onu_state: {on_change: true}}\n"})
        c.start_relays([RELAY], {c.row(n)["node"] for n in range(LINES)})
        for name in c.names:
            c.start(name)
        time.sleep(5)
        threads, end = [spawn(self.keep_changing), *(spawn(self.follow, i) for i in c.voters)], time.time() + self.o.seconds
        spawn(self.keep_polling)
        time.sleep(WARM_UP + 10)
        while time.time() < end:
            self.fail(pick.choice(FAULTS), pick)
            time.sleep(pick.choice([1, 5, CALM + 8]))
        time.sleep(CALM + 10)
        self.stopping, last = True, c.now_window() - 1
        for thread in threads:
            thread.join()
        each(partial(self.sweep, last), c.voters)
        self.finish(last)


class StatesJudge(Judge):
    def standing(self, line: str, close: float) -> Json | None:
        """The last write of a line's state that was begun before a close, if it was confirmed a second before that."""
        write = next((w for w in reversed(self.events["write"]) if line in w["states"] and w["began"] < close + 1), None)
        return write if write and write["t"] < close - 1 else None

    def check_line(self, line: str, w: int) -> None:
        close, faults, state = self.close(w), self.events["fault"], self.state(line, w)
        if line[-1] == "0":
            self.expect(state != "alert", "R6 a link that was never down does not alert", line, w)
        if any(f["group"] == "relay" and f["began"] + SILENCE + 1 < close < f["began"] + f["seconds"] for f in faults):
            self.expect(state != "healthy", "R4 a state that holds does not outlast its relay", line, w)
        if not (write := self.standing(line, close)):
            return
        recent = [f"{f['group']}:{f['how']} {f['began'] - close:.0f}..{f['t'] - close:.0f}" for f in faults if f["began"] < close + 11 and close < f["t"] + 40]
        calm = not any(f["began"] < close + 3 and close < f["t"] + CALM for f in faults) and write["t"] < close - 3
        wiped = any(f["how"] == "wipe" and f["began"] < close and (f["group"] == "one" or write["began"] < f["t"]) for f in faults)
        story = line, state, w, f"confirmed at {write['t'] - close:.1f}", recent
        if write["states"][line] == "offline":
            self.expect(state != "healthy", "R5 a link that the relay knows to be down never reads healthy", *story)
            if calm:
                self.expect(state == "alert", "NOTE a link that is down is only blind, after a lost disk" if wiped else "R7 a confirmed write reaches the members", *story)
        elif calm:
            self.expect(state != "alert", "R8 a link that is back stops alerting", *story)

    def check_story(self) -> None:
        for w in self.windows:
            for n in range(LINES):
                self.check_line(f"L{n}", w)


def play(options: argparse.Namespace) -> None:
    with Cluster(lines=LINES, disks=True, keep=options.out) as cluster:
        RelayedStates(cluster, options).run()


if __name__ == "__main__":
    main(lambda _: tell(__doc__, play, StatesJudge))
