"""A Quorvet cluster of unchanged processes, each with its own network, clock and, if asked, disk.

main() starts the script again in new network and mount namespaces, so no fault can reach anything else.
"""
from __future__ import annotations

import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, Self

from clocks import SkewedProcess

BINARY = os.environ.get("QUORVET", "quorvet")
PORT, FEED_PORT, RELAY_PORT, FEED_TOKEN = 21400, 21480, 21481, "a-token-for-the-feeds-of-this-test"
MODEMS, ALERTMANAGER = "modems", "10.83.0.1:21493"
Node = int | str  # An aggregator's index, or the name of a collector or a relay.


class HarnessError(Exception):
    """The rig could not do what it meant to."""


def sh(script: str) -> str:
    done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True)
    if done.returncode:
        raise HarnessError(f"{script}: {done.stderr}")
    return done.stdout


def main(test: Callable[[bool], bool]) -> NoReturn:
    """Runs test(control). Exits 1 if it returns true, 0 if not, and 2 if it fails."""
    if os.environ.get("RECORD_RIG_PID") != str(os.getpid()):
        os.environ["RECORD_RIG_PID"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        sh("ip link set lo up; ip link add br0 address 02:00:00:00:00:01 type bridge;"
           "ip addr add 10.83.0.1/24 dev br0; ip link set br0 up")
        code = int(test("--control" in sys.argv))
        print("BUG SHOWN" if code else "no bug")
    except BaseException:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(code)


def until(what: str, condition: Callable[[], Any], seconds: float = 30, pause: float = 0.2) -> Any:
    end = time.time() + seconds
    while time.time() < end:
        if got := condition():
            return got
        time.sleep(pause)
    raise HarnessError("timed out waiting for " + what)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def spawn(work: Callable[..., object], *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def each(work: Callable[[Any], object], items: Iterable[object]) -> None:
    for thread in [spawn(work, item) for item in items]:
        thread.join()


def alerting(answer: dict[str, Any]) -> set[str]:
    return {alert["line"] for alert in answer["alerts"]}


@dataclass
class Answer:
    """code is 0 if no answer came, and -1 if the request was never sent."""

    code: int
    text: str
    began: float
    ended: float

    @property
    def json(self) -> Any:
        return json.loads(self.text)


class Client:
    """Calls the API with a role's token, or a collector's certificate."""

    def __init__(self, cluster: Cluster, role: str = "", collector: str = "") -> None:
        self.cluster, self.tls = cluster, cluster.tls(collector)
        self.idle: dict[int, http.client.HTTPSConnection] = {}
        self.headers = {}
        if role:
            self.headers["Authorization"] = "Bearer " + (cluster.fleet / f"{role}.token").read_text().strip()

    def call(self, node: int, path: str, body: object = None, method: str = "", timeout: float = 3,
             key: str = "") -> Answer:
        began, conn = time.time(), self.idle.pop(node, None)
        if conn is None or conn.sock is None:
            conn = http.client.HTTPSConnection(self.cluster.host(node), PORT, context=self.tls, timeout=1)
            try:
                conn.connect()
            except OSError as error:
                conn.close()
                return Answer(-1, repr(error), began, time.time())
        try:
            conn.sock.settimeout(timeout)
            conn.request(method or ("GET" if body is None else "POST"), path if path.startswith("/") else "/v1/" + path,
                         None if body is None else json.dumps(body).encode(),
                         self.headers | ({"Idempotency-Key": key} if key else {}))
            response = conn.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            conn.close()
            return Answer(0, repr(error), began, time.time())
        self.idle[node] = conn
        return Answer(response.status, text, began, time.time())


class Cluster:
    """Aggregators 0 to voters-1 vote, and the rest are mergers. Lines are L0..., collectors c0..., and relays r100..."""

    def __init__(self, voters: int = 3, mergers: int = 0, lines: int = 60, collectors: int = 3, per_line: int = 3,
                 window: float = 1, lag: float = 0, disks: bool = False, keep: str = "", earlier: str = "") -> None:
        self.programs = dict.fromkeys(("aggregator", "collector"), earlier or BINARY) | {"relay": BINARY}
        self.keep = keep or os.environ.get("KEEP", "")
        self.dir = Path(self.keep or tempfile.mkdtemp(prefix="quorvet-")).resolve()
        self.fleet, self.window, self.lag, self.disks, self.over = self.dir / "fleet", window, lag, disks, False
        self.aggregators = list(range(voters + mergers))
        self.voters, self.mergers = self.aggregators[:voters], self.aggregators[voters:]
        self.names = [f"c{i}" for i in range(collectors)]
        self.procs: dict[Node, SkewedProcess] = {}
        self.spaces: dict[Node, subprocess.Popen[bytes]] = {}
        self.skews: dict[Node, float] = {}
        self.beside: list[subprocess.Popen[bytes]] = []
        self.muted: set[Node] = set()  # JSON reporters that reach no aggregator.
        self.aggregator_flags: list[str] = []
        self.dir.mkdir(exist_ok=True)
        rows = [",".join(self.row(0))] + [",".join(self.row(n).values()) for n in range(lines)]
        (self.dir / "lines.csv").write_text("\n".join(rows) + "\n")
        (self.dir / "collectors.csv").write_text("\n".join(["collector", *self.names]) + "\n")
        placed = [f"{self.host(i)}:{PORT}@site{i % 3}" for i in self.aggregators]
        self.cli("init", self.fleet, "--lines", self.dir / "lines.csv", "--collectors", self.dir / "collectors.csv",
                 "--per-line", per_line, "--voters", voters, "--window", f"{window * 1000:.0f}ms",
                 "--lag", f"{lag * 1000:.0f}ms", "--aggregators", ",".join(placed[:voters]),
                 *(["--mergers", ",".join(placed[voters:])] if mergers else []))
        (self.dir / "feed.token").write_text(FEED_TOKEN)
        self.operator = Client(self, "operator")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.over = True
        for process in [*self.beside, *self.procs.values(), *self.spaces.values()]:
            process.kill()
            process.wait()
        if not self.keep:
            shutil.rmtree(self.dir, ignore_errors=True)

    @staticmethod
    def row(n: int) -> dict[str, str]:
        return {"line": f"L{n}", "region": "north", "node": f"n{n // 10}", "port": f"p{n // 5}",
                "address": f"10.88.{n // 200}.{n % 200 + 1}"}

    def cli(self, *args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.programs["aggregator"], *map(str, args)], capture_output=True, text=True, timeout=120,
                              env=os.environ | {"QUORVET_DIR": str(self.fleet)})
        if check and done.returncode:
            raise HarnessError(f"quorvet {args}: {done.stdout}{done.stderr}")
        return done

    def tls(self, collector: str = "") -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.fleet / "ca.pem")
        context.check_hostname = False
        if collector:
            context.load_cert_chain(self.home(collector) / "cert.pem", self.home(collector) / "key.pem")
        return context

    def ask(self, path: str, body: object = None, method: str = "", seconds: float = 30) -> Any:
        """Tries the voters until one answers 200."""
        def once() -> Answer | None:
            answers = (self.operator.call(i, path, body, method) for i in self.voters if i in self.procs)
            return next((answer for answer in answers if answer.code == 200), None)
        return until(path, once, seconds).json

    def committees(self) -> list[list[str]]:
        return [[member["name"] for member in item["members"]] for item in self.ask("committees")["items"]]

    def close_of(self, window: int) -> float:
        return (window + 1) * self.window + self.lag

    def now_window(self) -> int:
        """The next to close."""
        return int((time.time() - self.lag) / self.window)

    # Processes

    @staticmethod
    def role(who: Node) -> str:
        return "aggregator" if isinstance(who, int) else "relay" if who[0] == "r" else "collector"

    def home(self, who: Node) -> Path:
        return self.fleet / f"{self.role(who)}s" / str(who)

    def start_relays(self, names: list[str], nodes: Iterable[str]) -> None:
        rows = [f"{name},{self.host(name)}:{RELAY_PORT},{node}" for node in nodes for name in names]
        (self.dir / "relays.csv").write_text("\n".join(["relay,address,node", *rows]) + "\n")
        self.cli("relays", "set", self.dir / "relays.csv")
        for name in names:
            self.cli("relay", self.home(name), "--join-only", "--join", self.cli("relays", "token", name).stdout)
            self.start(name)

    def start(self, who: Node, *flags: str) -> None:
        role = self.role(who)
        command = [self.programs[role], role, str(self.home(who)), *flags]
        if isinstance(who, str):
            command += ["--listen", f"{self.host(who)}:{FEED_PORT}", "--no-tls", "--token-file", f"{self.dir}/feed.token"]
        else:
            command += self.aggregator_flags
        if self.disks and not self.image(who).exists():
            self.replace_disk(who, None)
        if who in self.mergers:  # It makes no such folder, but faults copy and replace everybody's.
            (self.home(who) / "data").mkdir(exist_ok=True)
        with open(self.dir / f"{who}.log", "a") as log:
            self.procs[who] = SkewedProcess(command, self.skews.get(who, 0), self.space(who), log)

    def run_beside(self, name: str, command: list[str], stdout: int | None = None) -> subprocess.Popen[bytes]:
        with open(self.dir / f"{name}.log", "a") as log:
            self.beside.append(process := subprocess.Popen(command, stdout=stdout or log, stderr=log))
        return process

    def boot(self) -> None:
        for i in self.aggregators:
            self.start(i)
        self.await_voters()

    def await_voters(self, seconds: float = 90) -> None:
        until("every voter", lambda: all(self.operator.call(i, "windows?limit=1").code == 200 for i in self.voters), seconds)

    def kill(self, who: Node, how: int = signal.SIGKILL) -> None:
        if process := self.procs.pop(who, None):
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def pause(self, who: Node) -> None:
        self.procs[who].send_signal(signal.SIGSTOP)

    def resume(self, who: Node) -> None:
        self.procs[who].send_signal(signal.SIGCONT)

    def set_clock(self, who: Node, ahead: float) -> None:
        self.skews[who] = ahead
        if who in self.procs:
            self.procs[who].set_clock(ahead)

    # Disks. Each is a file system in an image file, which has only what the kernel has written out.

    def image(self, who: Node) -> Path:
        return self.dir / f"{who}.img"

    def copy_disk(self, who: Node) -> Path:
        """Returns what a power cut would leave now. The process must be paused or dead."""
        copy = self.dir / f"{who}.copy"
        sh(f"cp -a --sparse=always '{self.image(who) if self.disks else self.home(who) / 'data'}' '{copy}'")
        return copy

    def replace_disk(self, who: Node, copy: Path | None) -> None:
        """Gives a dead process a copy, or an empty disk."""
        data, image = self.home(who) / "data", self.image(who)
        if not self.disks:
            shutil.rmtree(data)
            if copy:
                copy.rename(data)
            return
        if data.is_mount():
            sh(f"umount '{data}'; rm '{image}'")
        sh(f"mv '{copy}' '{image}'" if copy else f"truncate -s 2G '{image}'; mkfs.ext4 -q -J size=8 -N 4096 '{image}'")
        sh(f"mkdir -p '{data}'; mount -o loop '{image}' '{data}'")

    def freeze_disk(self, who: Node, seconds: float) -> None:
        if not (data := self.home(who) / "data").is_mount():
            raise HarnessError("only a disk of its own may be frozen: use --disks")
        sh(f"fsfreeze -f '{data}'; sleep {seconds}; fsfreeze -u '{data}'")

    def fill_disk(self, who: Node, seconds: float) -> None:
        if not (data := self.home(who) / "data").is_mount():
            raise HarnessError("only a disk of its own may be filled: use --disks")
        sh(f"fallocate -l 3G '{data}/filler' || cat /dev/zero >> '{data}/filler' || sleep {seconds}; rm '{data}/filler'")

    # The network

    def host(self, who: Node) -> str:
        return "10.83.0." + str(10 + who if isinstance(who, int) else 2 if who == MODEMS else 100 + int(who[1:]))

    def space(self, who: Node) -> int:
        """Returns the id of a process in a node's network namespace."""
        if who not in self.spaces:
            holder = self.spaces[who] = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
            pid = holder.pid
            until("a namespace", lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), pause=0.01)
            sh(f"ip link add v{pid} type veth peer name eth0 netns {pid}; ip link set v{pid} master br0 up")
            route = "local 10.88.0.0/16 dev lo" if who == MODEMS else f"10.88.0.0/16 via {self.host(MODEMS)}"
            self.inside(who, f"ip link set lo up; ip addr add {self.host(who)}/24 dev eth0; ip link set eth0 up;"
                             f"ip route add {route}; echo 0 0 > /proc/sys/net/ipv4/ping_group_range")
        return self.spaces[who].pid

    def inside(self, who: Node, script: str) -> None:
        subprocess.run(["nsenter", "-t", str(self.space(who)), "-n", "sh", "-ec", script], check=True)

    def cut(self, who: Node, others: Iterable[Node], both_ways: bool = True, percent: int = 100) -> None:
        """Drops a share of a node's packets from some others, in place of any earlier cut."""
        rules = "add table inet cut; delete table inet cut; add table inet cut;"
        if hosts := ",".join(self.host(other) for other in others if other != who):
            for hook, field in [("input", "saddr"), ("output", "daddr")][:1 + both_ways]:
                rules += (f"add chain inet cut {hook} {{ type filter hook {hook} priority 0; }};"
                          f"add rule inet cut {hook} ip {field} {{ {hosts} }} numgen random mod 100 <= {percent - 1} drop;")
        self.inside(who, f"nft '{rules}'")

    def narrow(self, who: Node, kbits: int) -> None:
        """Limits what a node receives, behind a queue of up to 2 s. 0 lifts the limit."""
        device = f"dev v{self.space(who)} root"
        sh(f"tc qdisc replace {device} " + (f"tbf rate {kbits}kbit burst 4k latency 2s" if kbits else "pfifo"))

    def connected(self, who: Node, other: Node, port: int) -> bool:
        """Whether a node's kernel has an established connection to a port of another."""
        remote = f"{socket.inet_aton(self.host(other))[::-1].hex().upper()}:{port:04X}"
        return any(row.split()[2:4] == [remote, "01"] for row in Path(f"/proc/{self.space(who)}/net/tcp").read_text().splitlines())

    def plug(self, who: Node, plugged: bool) -> None:
        sh(f"ip link set v{self.space(who)} {'master br0' if plugged else 'nomaster'}")

    # Feeds

    def lines_of(self, name: str) -> list[str]:
        """Returns none if the collector does not answer at once."""
        conn = http.client.HTTPConnection(self.host(name), FEED_PORT, timeout=self.window / 10)
        try:
            conn.request("GET", "/lines", headers={"Authorization": "Bearer " + FEED_TOKEN})
            response = conn.getresponse()
            return response.read().decode().split() if response.status == 200 else []
        except (OSError, http.client.HTTPException):
            return []
        finally:
            conn.close()

    def keep_feeding(self, name: str, fields: Callable[[str, int], str],
                     fed: Callable[[str, int, list[str]], None] = lambda *_: None) -> None:
        """Writes fields(line, window) to a real collector or relay once a window, and tells of each write that was in time."""
        window = int(time.time() / self.window) + 1
        while not self.over:
            sleep_until((window + 0.4) * self.window)
            conn = http.client.HTTPConnection(self.host(name), FEED_PORT, timeout=self.window / 2)
            headers, stamp = {"Authorization": "Bearer " + FEED_TOKEN}, int((window + 0.35) * self.window * 1e9)
            try:
                conn.request("GET", "/lines", headers=headers)
                response = conn.getresponse()
                lines = response.read().decode().split() if response.status == 200 else []
                text = "".join(f"link,line={line} {fields(line, window)} {stamp}\n" for line in lines)
                conn.request("POST", "/write", text.encode(), headers)
                if conn.getresponse().status < 300 and lines and time.time() < self.close_of(window) - 0.1:
                    fed(name, window, lines)
            except (OSError, http.client.HTTPException):
                pass
            conn.close()
            window = max(window + 1, int(time.time() / self.window))


def keep_reporting(c: Cluster, name: str, content: Callable[[int, list[str]], dict[str, Any]],
                   told: Callable[[str, int, dict[str, Any], list[str], Answer], None] = lambda *_: None) -> None:
    """A JSON reporter as in docs/api.md: three aggregators, the newest window first, and again until it is decided."""
    client = Client(c, collector=name)
    down: dict[int, float] = {}

    def fetch() -> Any:
        answers = (client.call(i, "assignment", timeout=1) for i in c.voters if down.get(i, 0) < time.time())
        return next((answer.json for answer in answers if answer.code == 200), None)

    def duty_of(window: int) -> Any:
        coming = assignment.get("next", {})
        return coming if 0 < coming.get("first_window", 0) <= window else assignment

    assignment = until("an assignment", fetch)
    newest, duties, due = max(c.now_window(), assignment["first_window"] - 1), {}, {}
    while not c.over:
        while c.close_of(newest + 1) <= time.time():
            newest += 1
            duties[newest], due[newest] = duty_of(newest), 0.0
        ready = [w for w in due if due[w] <= time.time() and name not in c.muted]
        if not ready:
            sleep_until(min(c.close_of(newest + 1), time.time() + 0.1))
            continue
        window = min(ready, key=lambda w: (w != newest, due[w] > 0, w))
        duty, answered, revision = duties[window], 0, 0
        due[window] = time.time() + (1 if time.time() < c.close_of(window) + 10 else 4)
        body = {"epoch": duty["epoch"], "window": window} | content(window, duty["lines"])
        for address in duty["aggregators"]:
            i = int(address.split(":")[0].split(".")[3]) - 10
            if answered == 3 or down.get(i, 0) > time.time():
                continue
            answer = client.call(i, "reports", body, timeout=1)
            told(name, i, body, duty["lines"], answer)
            if answer.code in (0, -1, 503):
                down[i] = time.time() + (5 if answer.ended - answer.began > 0.5 else 0.5)
                continue
            answered += 1
            if answer.code in (202, 409):
                said = answer.json
                revision = max(revision, said.get("revision", 0))
                due = {w: at for w, at in due.items() if w > said.get("decided", 0) and (answer.code, w) != (409, window)}
            elif answer.code == 422:
                assignment = fetch() or assignment
                duties[window] = duty_of(window)
        if revision > assignment["revision"]:
            assignment = fetch() or assignment
        if not answered and window in due:
            due[window] = 0
            time.sleep(0.1)
