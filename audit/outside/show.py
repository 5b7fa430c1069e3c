#!/usr/bin/env python3
"""Prints the faults of a record, and each named line's truth above what the cluster said: show.py OUT LINE..."""
import sys
from pathlib import Path

from check import Checker

if __name__ == "__main__":
    c = Checker(Path(sys.argv[1]))
    c.check_reads()
    print([(committee["kind"], committee["honest"]) for committee in c.setup["committees"]])
    for fault in c.faults:
        began, ended = (int(fault[key] / c.o["window"]) - c.windows[0] for key in ("t", "end"))
        print(f"{began}..{ended} {fault['group']}:{fault['how']} {fault['nodes']}")
    print(" " * 6 + "".join(f"{n:<10}" for n in range(0, len(c.windows), 10)))
    states = [c.states(w) if (w, "/late") in c.first else dict.fromkeys(c.committee, "?") for w in c.windows]
    for line in sys.argv[2:]:
        print(f"{line:6}" + "".join(".F"[c.world.faulty(c.committee[line]["kind"], line, w)] for w in c.windows))
        print(" " * 6 + "".join(state.get(line, ".")[0] for state in states))
