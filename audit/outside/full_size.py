"""The demo at full size, with storms, forty busy readers and large edits: full_size.py QUORVET DIR [WINDOWS].

It passes if no window is deferred, no leader changes, every edit is taken, and each voter stays within the manual's memory.
"""
import json
import random
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

PROGRAM, OUT, WINDOWS = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]) if len(sys.argv) > 3 else 200
CLUSTER, LINES, ALLOWED_MIB = OUT / "cluster", 2_000_000, 860
DEMO = f"""demo --lines {LINES} --collectors 12000 --regions 25 --window 10s --source p-values --windows {WINDOWS} --readers 40 --aggregator-cores 2
    --address-changes 25 --seed 7102 --storm-every 10 --storm-share 1 --storm-varied --new-lines 20000 --json""".split()
EDITS = [("address", LINES), ("tier", LINES)] + [("address", LINES // 10)] * (WINDOWS // 20)
taken: list[bool] = []


def say(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def edit() -> None:
    for number, (column, rows) in enumerate(EDITS):
        time.sleep(WINDOWS / 4)
        lines = random.Random(number).sample(range(LINES), rows)
        values = (f"2001:db8:{number + 1:x}::{i >> 16:x}:{i & 0xffff:x}" if column == "address" else "abc"[i % 3] for i in range(rows))
        text = f"line,{column}\n" + "".join(f"line-{line},{value}\n" for line, value in zip(lines, values))
        began = time.time()
        put = subprocess.run([PROGRAM, "inventory", "put", "-", CLUSTER], input=text, text=True, capture_output=True)
        taken.append(put.returncode == 0)
        say(f"a put of {column} on {rows} lines took {time.time() - began:.0f} s: {' '.join((put.stdout + put.stderr).split())}")


def weigh(demo: int) -> dict[str, int]:
    """The kernel's high-water mark of each aggregator, in MiB."""
    marks = {}
    for child in subprocess.run(["pgrep", "-P", str(demo), "-f", " aggregator "], text=True, capture_output=True).stdout.split():
        try:
            marks[child] = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{child}/status").read_text())[0]) >> 10
        except (OSError, IndexError):
            pass  # It has just ended.
    return marks


OUT.mkdir(parents=True)
demo = subprocess.Popen([PROGRAM, *DEMO, "--dir", CLUSTER], stdout=(OUT / "score.json").open("w"), stderr=(OUT / "demo.log").open("w"))
time.sleep(45)
readers = subprocess.Popen([sys.executable, Path(__file__).with_name("busy_readers.py"), PROGRAM, CLUSTER, str(10 * WINDOWS)], stdout=(OUT / "readers.log").open("w"))
threading.Thread(target=edit, daemon=True).start()
peaks: dict[str, int] = {}
try:
    while demo.poll() is None:
        now = peaks | weigh(demo.pid)
        if max(now.values(), default=0) // 20 > max(peaks.values(), default=0) // 20:
            say(f"MiB so far: {now}")
        peaks = now
        time.sleep(1)
finally:
    readers.terminate()
    demo.terminate()

score = json.loads((OUT / "score.json").read_text() or "{}")
reads = Counter(re.findall(r'"outcome": "(\w+)', (OUT / "readers.log").read_text()))
checks = {
    f"{score.get('windows')} windows scored, {score.get('clear_lost')} clear faults lost, and the demo's exit code is {demo.returncode}": demo.returncode == 0,
    f"{score.get('deferred')} deferred, and the slowest read took {score.get('latency_max_ms')} ms": score.get("deferred") == 0,
    f"{score.get('elections')} elections": score.get("elections") == 0,
    f"{sum(taken)} of {len(EDITS)} edits taken": sum(taken) == len(EDITS),
    f"voters took {sorted(peaks.values())} MiB, of {ALLOWED_MIB}": len(peaks) == 5 and max(peaks.values()) <= ALLOWED_MIB,
    f"busy readers got {dict(reads)}": reads["200"] > 0 and reads["DIFFERENT"] == 0,
}
for text, held in checks.items():
    say(f"{'ok' if held else 'FAILED'}: {text}")
say("PASS" if all(checks.values()) else "FAIL")
sys.exit(not all(checks.values()))
