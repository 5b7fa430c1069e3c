#!/usr/bin/env python3
"""Builds this tree, makes every kind of run side by side, and prints each promise with its cases. Exits 1 if one is broken, and 2 if a run failed.

With 31 cores, all runs start at once. With fewer they take turns. It keeps the folders of those that did not pass.
"""
from __future__ import annotations

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from promises import PROMISES, promise_of

HERE = Path(__file__).resolve().parent
LONGEST_RUN = 620  # Seconds. A run that takes longer gives no verdict.
LOAD = "./load.py {out} --seed {seed} %s || exit 2; ./check.py {out}"
SIMULATE = "{audit} simulate --seed {seed} --dir {out} --each 15m --jobs {cores} %s"
ANNEX = "--households --ports "
AWAY = "--kinds json,fed --lines 120 --voters 3 --lies hide,hide,all-off,no-data --households --people responder --calm 60 --seconds 380 "
RELAY_FAULTS = "relay:kill,relay:stop,relay:pause,relay:isolate,"


@dataclass(frozen=True)
class Run:
    name: str
    script: str
    cores: int = 1


RUNS = [
    Run("horizon", LOAD % (AWAY + "--faults minority:cut --outages 360 --meanwhile one:kill,one:stop,one:clock")),
    Run("horizon-outage", LOAD % (AWAY + "--faults minority:cut --outages 340 --meanwhile one:kill,one:pause,most:kill --longest-outage 14")),
    Run("horizon-committee", LOAD % (AWAY + "--mergers 1 --faults committee:cut --outages 330 --meanwhile one:kill,one:stop,merger:kill")),
    Run("large-edits", "./large_edits.py {out} --seed {seed} --seconds 360", 2),
    Run("every-fault", LOAD % (ANNEX + "--disks")),
    Run("places", LOAD % (ANNEX + "--kinds fed,probed --lines 280 --voters 3 --seconds 330 --people responder,operator"
                          " --faults few:kill,few:pause,few:cut,one:wipe,one:clock,most:kill,liar:quarantine")),
    Run("mergers", LOAD % (ANNEX + "--voters 3 --mergers 3 --faults merger:kill,merger:stop,merger:pause,merger:cut,merger:clock,mergers:kill,one:kill")),
    Run("one-relay", LOAD % (ANNEX + f"--kinds fed,json --voters 3 --liars 1 --relays 1 --absences 3 9 14 20 --faults {RELAY_FAULTS}relay:wipe,few:cut")),
    Run("three-relays", LOAD % (f"--kinds fed --lines 140 --voters 3 --per-line 9 --liars 1 --relays 3 --absences 9 14 20"
                                f" --faults {RELAY_FAULTS}one:kill")),
    Run("false-poller", LOAD % (ANNEX + "--kinds fed --lines 140 --voters 3 --per-line 9 --liars 1 --relays 3 --false-poller"
                                " --faults one:kill,one:cut,most:kill,collectors:stop")),
    Run("clocks", LOAD % "--disks --households --kinds json,fed --faults one:clock,one:clock,collectors:clock,few:kill,most:kill,all:power,collectors:stop"),
    Run("restores", LOAD % (ANNEX + "--voters 3 --mergers 1 --faults aggregators:restore,aggregators:salvage,few:kill,committee:cut,liar:quarantine")),
    Run("modems", LOAD % "--storms --loss --voters 3 --people leaser,responder --faults few:kill,few:lossy,few:narrow,most:pause,most:cut,collectors:pause"),
    Run("relayed-states", "./relayed_states.py {out} --seed {seed} --seconds 280"),
    Run("clock-jumps", "./clock_jumps.py {out} --seed {seed} --seconds 360"),
    Run("members", "./members.py {out} --seed {seed}"),
    Run("views", "./views.py --seed {seed}"),
    Run("storm", "./storm.py --seed {seed}", 4),
    Run("simulated", SIMULATE % "--hours 2 --with households,ports,mergers,regions,sites,edits", 4),
    Run("simulated-places", SIMULATE % "--hours 4 --with households,ports", 2),
    Run("recoveries", "./recoveries.py {out} --seed {seed} --acts outage corrupt rot restore isolate renew replace"),
    Run("recoveries-of-five", "./recoveries.py {out} --seed {seed} --voters 5 --acts relapse vouch stop_safely fill power restore"),
    Run("pinged", "./pinged.py {out} --seed {seed}"),
]


class Campaign:
    def __init__(self, options: argparse.Namespace) -> None:
        self.o, self.dir = options, Path(options.out).resolve()
        self.runs = [run for run in RUNS if not options.only or run.name in options.only]
        self.codes: dict[str, int] = {}
        self.dir.mkdir(parents=True)

    def start(self, run: Run) -> subprocess.Popen[bytes]:
        seed = 1000 * (100 * self.o.seed + RUNS.index(run))  # A simulation takes the seeds that follow too.
        script = run.script.format(out=self.dir / run.name, seed=seed, audit=self.dir / "audit", cores=run.cores)
        env = {"QUORVET": str(self.dir / "quorvet"), "KEEP": str(self.dir / run.name), "PYTHONDONTWRITEBYTECODE": "1"}
        with open(self.dir / f"{run.name}.txt", "w", buffering=1) as output:
            print(script, file=output)
            return subprocess.Popen(["sh", "-c", script], cwd=HERE, env=os.environ | env, stdout=output, stderr=output, start_new_session=True)

    def play(self) -> None:
        for program, package in (("quorvet", "./cmd/quorvet"), ("audit", "./audit")):
            subprocess.run(["go", "build", "-o", self.dir / program, package], cwd=HERE.parent.parent, check=True)
        waiting, running = list(self.runs), dict[Run, tuple[subprocess.Popen[bytes], float]]()
        try:
            while waiting or running:
                for run in list(waiting):
                    if not running or sum(other.cores for other in running) + run.cores <= self.o.cores:
                        waiting.remove(run)
                        running[run] = self.start(run), time.time()
                time.sleep(1)
                for run, (process, began) in list(running.items()):
                    if process.poll() is None and time.time() > began + LONGEST_RUN:
                        os.killpg(process.pid, signal.SIGKILL)
                    if process.poll() is not None:
                        del running[run]
                        self.codes[run.name] = process.returncode
                        print(f"{run.name}: {self.verdict(run.name)}, in {time.time() - began:.0f} s", flush=True)
        finally:
            for process, _ in running.values():
                os.killpg(process.pid, signal.SIGKILL)

    def verdict(self, name: str) -> str:
        output = (self.dir / f"{name}.txt").read_text()
        if self.codes[name] == 1 and "Traceback" not in output or "BROKEN" in output:
            return "BROKEN"
        return "NO VERDICT" if self.codes[name] else "passed"

    def rules_of(self, name: str) -> dict[str, list[int]]:
        """A run with a judge of its own counts as one case."""
        if (saved := self.dir / name / "rules.json").exists():
            return dict(json.loads(saved.read_text()))
        return {} if self.verdict(name) == "NO VERDICT" else {name: [1, int(self.verdict(name) == "BROKEN")]}

    def print_promises(self) -> None:
        rules = defaultdict[str, dict[str, list[int]]](dict)
        for name in self.codes:
            for rule, counts in self.rules_of(name).items():
                rules[rule][name] = counts
        print(f"\n{'cases':>9} {'broken':>7}  promise")
        for promise in [*PROMISES, "NOTE"]:
            own = sorted(rule for rule in rules if ("NOTE" if rule.startswith("NOTE") else promise_of(rule)) == promise)
            if promise == "NOTE":
                print("\nCosts that the manual allows:")
            else:
                print_row([counts for rule in own for counts in rules[rule].values()], promise)
            for rule in own:
                broken_in = [name for name, (_, broken) in rules[rule].items() if broken and promise != "NOTE"]
                if broken_in or promise == "NOTE" or self.o.rules:
                    print_row(list(rules[rule].values()), f"    {rule} {broken_in or ''}")
        for name in (name for name in self.codes if name.startswith("simulated")):
            print(f"\n{name}:", *(self.dir / f"{name}.txt").read_text().splitlines()[2:], sep="\n    ")

    def run(self) -> int:
        self.play()
        self.print_promises()
        print("\nSpoilt records:", flush=True)
        subprocess.run([sys.executable, "-B", HERE / "tamper.py", *(self.dir / name for name in self.codes)], check=False)
        verdicts = {name: self.verdict(name) for name in self.codes}
        for name in (name for name, verdict in verdicts.items() if verdict == "passed" and not self.o.keep):
            shutil.rmtree(self.dir / name, ignore_errors=True)
        print(f"\nEach run's command and output are in {self.dir}/NAME.txt.", {name: v for name, v in verdicts.items() if v != "passed"} or "All passed.")
        return 1 if "BROKEN" in verdicts.values() else 2 * ("NO VERDICT" in verdicts.values())


def print_row(counts: list[list[int]], title: str) -> None:
    print(f"{sum(cases for cases, _ in counts):9} {sum(broken for _, broken in counts):7}  {title}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", help="a new folder for the programs, the records and the logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="default: all that it may use")
    parser.add_argument("--only", nargs="+", choices=[run.name for run in RUNS], metavar="RUN", help=", ".join(run.name for run in RUNS))
    parser.add_argument("--rules", action="store_true", help="also print the rules that held")
    parser.add_argument("--keep", action="store_true", help="also keep the folders of the runs that passed")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.exit(Campaign(parser.parse_args()).run())
