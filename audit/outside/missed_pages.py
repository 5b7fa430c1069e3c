#!/usr/bin/env python3
"""Plays a story while the cluster is down, and counts its pages. With --control the cluster stays up."""
import sys
import time

from oncall import Network
from pager import Pager
from rig import main, spawn

# How many lines are down, and for how many seconds: first before the outage, and then in it. Last come the pages that are due.
STORIES = {
    "partly-repaired": ([(0, 1), (16, 20), (8, 20)], 1),
    "silenced": ([(32, 10), (32, 30), (0, 20)], 1),
    "acknowledged": ([(32, 15), (32, 5), (0, 35), (32, 20)], 2),
}


def run(control: bool) -> bool:
    story, down = sys.argv[1], 0
    steps, due = STORIES[story]
    with Network(voters=1, lines=320) as c, Pager(c, 1) as pager:
        c.aggregator_flags = pager.flags()
        c.boot()
        for name in c.names:
            c.start(name)
            spawn(c.keep_feeding, name, lambda line, _: f"up={int(int(line[1:]) >= down)}")
        time.sleep(15)
        if story == "silenced":
            c.cli("silence", "--node", "n0", "--for", "20s", "--reason", "work")
        for step, (down, seconds) in enumerate(steps):
            time.sleep(seconds)
            if step == 0 and story == "acknowledged":
                c.cli("ack", 1)
            if step == 0 and not control:
                c.kill(0)
        if not control:
            c.start(0)
        time.sleep(40)
        pages = {m.key for m in pager.messages if m.fields["alertname"] == "QuorvetFault" and m.fields["severity"] == "critical"}
        print(*sorted(pages), sep="\n")
        return len(pages) != due


if __name__ == "__main__":
    main(run)
