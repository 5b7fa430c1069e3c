"""Forty busy readers of a demo's cluster: busy_readers.py QUORVET DIR SECONDS [AGGREGATOR].

Each request is one JSON line. Give AGGREGATOR to send them all there. Two different answers for one window's list are DIFFERENT.
"""
import hashlib
import http.client
import json
import random
import re
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

PROGRAM, FOLDER, UNTIL = sys.argv[1], Path(sys.argv[2]), time.time() + float(sys.argv[3])
ADDRESSES = [a["address"] for a in json.loads((FOLDER / "cluster.json").read_text())["aggregators"]]
TLS = ssl.create_default_context(cafile=FOLDER / "ca.pem")
FIRST_ANSWERS: dict[tuple[str, str], str] = {}


class Reader:
    def __init__(self, index: int) -> None:
        self.aggregator = int(sys.argv[4]) if len(sys.argv) > 4 else index % len(ADDRESSES)
        self.token = subprocess.check_output([PROGRAM, "admin", "token", f"reader{index}", FOLDER], text=True).strip()
        self.link = http.client.HTTPSConnection(ADDRESSES[self.aggregator], context=TLS, timeout=120)

    def get(self, path: str, parse: bool = False, encoding: str = "gzip", pause: float = 0) -> Any:
        began, size, digest, kept, outcome = time.time(), 0, hashlib.sha1(), b"", ""
        try:
            self.link.request("GET", "/v1/" + path, headers={"Authorization": "Bearer " + self.token, "Accept-Encoding": encoding})
            answer = self.link.getresponse()
            while part := answer.read(1 << 18):
                size += len(part)
                digest.update(part)
                if parse or answer.status != 200:
                    kept += part
                time.sleep(pause)
            outcome = "cut short" if answer.length else "200" if answer.status == 200 else f"{answer.status} {kept[:100]!r}"
        except (OSError, http.client.HTTPException) as error:
            outcome = repr(error)[:80]
        if outcome != "200":
            self.link.close()
        elif re.fullmatch(r"windows/\d+(/\w+)?", path) and FIRST_ANSWERS.setdefault((path, encoding), digest.hexdigest()) != digest.hexdigest():
            outcome = "DIFFERENT"
        row = {"at": time.strftime("%T"), "on": self.aggregator, "path": path, "slow": pause > 0, "took": round(time.time() - began, 2), "bytes": size, "outcome": outcome}
        sys.stdout.write(json.dumps(row) + "\n")
        if parse and outcome != "200":
            raise LookupError(outcome)
        return json.loads(kept) if parse else None

    def storm(self) -> int:
        windows = self.get("windows?limit=200", parse=True)["items"]
        return int(random.choice([w for w in windows if w["alert_count"] > 100_000] or windows)["window"])

    def console(self) -> None:
        self.get("status")
        incident = random.choice(self.get("incidents?state=open&limit=1000", parse=True)["items"] or [{"id": 1}])["id"]
        line, window = f"line-{random.randrange(2_000_000)}", self.storm()
        for path in random.choice([
            [f"incidents/{incident}{part}" for part in ("", "/events", "/lines", "/places", "/evidence")],
            ["network", "network?region=region-3", "silences?all=true"],
            [f"windows/{window}/lines?list=late&limit=1", f"windows/{window}/lines?search={line}", f"windows/{window}/alerts?limit=100"],
            [f"{view}?line={line}" for view in ("history", "evidence", "incidents", "inventory")],
            [f"inventory?search={line}&limit=20", f"incidents?search={line}"],
            ["incidents?order=worst", "events?limit=100"],
        ]):
            self.get(path)

    def reports(self) -> None:
        self.get(f"report?by={random.choice(['region', 'node', 'port', 'line'])}&format={random.choice(['json', 'csv'])}")

    def exports(self) -> None:
        self.get("inventory?format=csv", pause=random.choice([0, 0.1, 0.3]))

    def storms(self) -> None:
        part = random.choice(["", "/set", "/late", "/blind", "/undecided"])
        self.get(f"windows/{self.storm()}{part}", encoding=random.choice(["identity", "gzip", "zstd"]), pause=random.choice([0, 0.2]))


def read(index: int) -> None:
    reader = Reader(index)
    work = ([reader.console] * 4 + [reader.reports, reader.exports, reader.storms, reader.storms])[index // 5]
    while True:
        try:
            work()
        except LookupError:
            pass
        time.sleep(random.uniform(1, 3))


for number in range(40):
    threading.Thread(target=read, args=[number], daemon=True).start()
time.sleep(UNTIL - time.time())
