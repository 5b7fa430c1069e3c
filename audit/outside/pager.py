"""Real Alertmanagers with the shipped route, and a receiver that records what they send."""
from __future__ import annotations

import http.server
import json
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from rig import Cluster, sh, spawn

ALERTMANAGER = shutil.which("prometheus-alertmanager") or "alertmanager"
ROUTE = Path(__file__).resolve().parents[2] / "deploy/alertmanager/alertmanager.yml"
HOST, API_PORT, GOSSIP_PORT, HOOK_PORT = "10.83.0.1", 23093, 23193, 23293


@dataclass
class Message:
    """One alert of one notification. Its key is made of all its labels."""

    at: float
    key: str
    firing: bool
    fields: dict[str, str]


class Pager:
    """Several Alertmanagers gossip."""

    def __init__(self, cluster: Cluster, managers: int) -> None:
        self.cluster, self.managers = cluster, range(managers)
        self.procs: dict[int, subprocess.Popen[bytes]] = {}
        self.messages: list[Message] = []
        messages = self.messages

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
                    key = " ".join(f"{name}={value}" for name, value in alert["labels"].items() if name != "cluster")
                    messages.append(Message(time.time(), key, alert["status"] == "firing", alert["labels"] | alert["annotations"]))
                self.send_response(200)
                self.end_headers()

            def log_message(self, format: str, *args: object) -> None:
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 256
        spawn(http.server.ThreadingHTTPServer(("127.0.0.1", HOOK_PORT), Hook).serve_forever)
        config = ROUTE.read_text()
        for receiver in "- name: tickets", "- name: pager":
            config = config.replace(receiver, f"{receiver}\n    webhook_configs: [url: 'http://127.0.0.1:{HOOK_PORT}']")
        (cluster.dir / "alertmanager.yml").write_text(config)

    def __enter__(self) -> Pager:
        for n in self.managers:
            self.start(n)
        return self

    def __exit__(self, *_: object) -> None:
        for n in self.managers:
            self.kill(n)

    def flags(self) -> list[str]:
        return [f"--alertmanager=http://{HOST}:{API_PORT + n}" for n in self.managers]

    def start(self, n: int) -> None:
        folder, gossip = self.cluster.dir, ["--cluster.listen-address="]
        if len(self.managers) > 1:
            gossip = [f"--cluster.listen-address={HOST}:{GOSSIP_PORT + n}", "--cluster.peer-timeout=5s",
                      *(f"--cluster.peer={HOST}:{GOSSIP_PORT + peer}" for peer in self.managers if peer != n)]
        with open(folder / f"alertmanager{n}.log", "a") as log:
            self.procs[n] = subprocess.Popen(
                [ALERTMANAGER, f"--config.file={folder}/alertmanager.yml", f"--storage.path={folder}/alertmanager{n}",
                 f"--web.listen-address={HOST}:{API_PORT + n}", *gossip], stdout=log, stderr=log)

    def kill(self, n: int, how: int = signal.SIGKILL) -> None:
        if process := self.procs.pop(n, None):
            process.send_signal(how)
            process.wait()

    def cut(self, aggregators: list[int], managers: list[int]) -> None:
        """Drops what some aggregators send to some Alertmanagers, in place of any earlier cut."""
        rules = "add table inet am; delete table inet am; add table inet am; add chain inet am in { type filter hook input priority 0; };"
        for i in aggregators:
            rules += "".join(f"add rule inet am in ip saddr {self.cluster.host(i)} tcp dport {API_PORT + n} drop;" for n in managers)
        sh(f"nft '{rules}'")
