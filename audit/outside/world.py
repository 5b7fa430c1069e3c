"""What is truly wrong with each line. The load acts it out, and the checker judges by it.

A line's last digit gives its part. 7 goes down, 5 loses light, 3 has weak faults, 9 is edited and goes down, 8 is silenced,
and 1 and 2 have modems that answer 2 and 5 pings a second. Half of the 7s answer 5 a second too. Every seventh node has outages.
With a leaser, 4 and 6 keep getting new addresses. A storm spares only 0 and 1. With loss, the probed 3s and 2s lose pings for minutes.
With households, modems that are not probed are switched off: the 4s and 6s one by one, and every seventh node in power cuts.
With ports, each fed port of three nodes in seven loses a little light, once.
"""
import hashlib
from dataclasses import dataclass, replace
from typing import Any

HEALTHY_DBM, FAULTY_DBM, OFF_DBM = -19.0, -31.0, -40.0
PORT_STEP_DB = 1.0  # Twice the least step of a port, and half of what makes one line alert.
LOSS_PERCENT, HARMLESS_LOSS_PERCENT = 40, 1
CALM_START = 60  # Seconds, in which the collectors learn.
SURE = 1e-8  # A weak fault with honest p-values under this passes any ranking of a few hundred lines.


@dataclass(frozen=True)
class World:
    seed: int
    first: int
    window: float
    once_within: float = 0  # If set, lines and nodes fail only once in so many seconds, so that each fault needs its own incident.
    storms: bool = False
    loss: bool = False
    households: bool = False
    ports_within: float = 0  # If set, the seconds within which the ports' light falls and is repaired.

    @classmethod
    def of(cls, options: dict[str, Any], first: int) -> "World":
        return cls(options["seed"], first, options["window"], options["once"] * options["seconds"],
                   options.get("storms", False), options.get("loss", False), options.get("households", False),
                   options.get("ports", False) * options["seconds"])

    def draw(self, *key: object) -> float:
        return int.from_bytes(hashlib.blake2b(repr((self.seed, key)).encode(), digest_size=8).digest(), "big") / 2**64

    def spell(self, line: str, window: int, seconds: float, share: float) -> bool:
        age = (window - self.first) * self.window - max(CALM_START, 25 * self.window) - seconds * self.draw(line)
        return not self.once_within and age >= 0 and self.draw(line, age // seconds) < share

    def once(self, place: str, window: int, longest: float) -> bool:
        age = (window - self.first) * self.window - CALM_START - (self.once_within - 2 * CALM_START) * self.draw(place)
        return 0 <= age < self.window + longest * self.draw(place, "length")

    def in_storm(self, strength: str, line: str, window: int) -> bool:
        return self.storms and line[-1] not in "01" and self.spell(strength, window, 50, 0.35)

    def lossy(self, kind: str, line: str, window: int) -> bool:
        return self.loss and kind == "probed" and line[-1] in "23" and self.spell(line, window, 240, 0.5)

    def in_power_cuts(self, line: str) -> bool:
        return self.households and int(line[1:]) // 10 % 7 == 3

    def household(self, kind: str, line: str) -> bool:
        """Whether a line loses power now and then. It has no faults."""
        alone = self.households and line[-1] in "46" and int(line[1:]) // 10 % 7 != 6
        return kind != "probed" and (alone or self.in_power_cuts(line))

    def off(self, kind: str, line: str, window: int) -> bool:
        if self.in_power_cuts(line):
            return self.household(kind, line) and self.spell(line[:-1], window, 45, 0.35)
        return self.household(kind, line) and self.spell(line, window, 15, 0.35)

    def port_fall(self, kind: str, line: str) -> range:
        """The windows in which the port of a line is slightly worse."""
        port = int(line[1:]) // 5
        if not self.ports_within or kind != "fed" or port // 2 % 7 not in (1, 2, 4):
            return range(0)
        begins = CALM_START + (self.ports_within - 2.5 * CALM_START) * self.draw(port, "falls")
        ends = begins + 30 + 40 * self.draw(port, "repaired")
        return range(self.first + int(begins / self.window), self.first + int(ends / self.window))

    def down(self, kind: str, line: str, window: int) -> bool:
        """kind is that of the line's committee: json, fed or probed."""
        if self.household(kind, line):
            return False
        if self.once_within:
            return self.once(line, window, 6 * self.window) and line[-1] in "357" or (
                int(line[1:]) // 10 % 7 == 6 and self.once(line[:-1], window, 60))
        if self.in_storm("clear", line, window):
            return True
        seconds, share = (70, 0.3) if kind == "probed" else (2 * self.window, 0.2)
        if (node := int(line[1:]) // 10) % 7 == 6 and self.spell(f"n{node}", window, max(45, seconds), 0.3):
            return True
        return line[-1] in "79" and self.spell(line, window, seconds, share)

    def lease(self, n: int, window: int) -> tuple[str, int]:
        """Returns a line's address, and how many it has had before. None lasts under a minute."""
        age = (window - self.first) * self.window - 60 * self.draw(n, "leased")
        before = max(0, int(age / (70 + 30 * self.draw(n, "lease")))) if n % 10 in (4, 6) else 0
        return f"10.88.{n // 200 + 5 * (before % 50)}.{n % 200 + 1}", before

    def ever_faulty(self, line: str) -> bool:
        return line[-1] in "3579" + "2468" * self.storms + "2" * self.loss or int(line[1:]) // 10 % 7 == 6

    def dim(self, kind: str, line: str, window: int) -> bool:
        return kind == "fed" and line[-1] == "5" and not self.household(kind, line) and self.spell(line, window, 90, 0.4)

    def weak(self, kind: str, line: str, window: int) -> bool:
        if self.household(kind, line):
            return False
        return kind == "json" and (self.in_storm("weak", line, window) or line[-1] == "3" and self.spell(line, window, 5 * self.window, 0.4))

    def faulty(self, kind: str, line: str, window: int) -> bool:
        return any(fault(kind, line, window) for fault in (self.down, self.dim, self.weak, self.lossy))

    def p(self, collector: str, line: str, window: int) -> float:
        """An honest JSON reporter's p-value. On a healthy line all of them err alike."""
        if self.down("json", line, window):
            return 1e-13
        if self.weak("json", line, window):
            return float(10 ** (-4 - 6 * self.draw(line, window, "size") - 0.3 * self.draw(collector, line, window)))
        return self.draw(line, window, "noise")

    def fields(self, line: str, window: int) -> str:
        if self.off("fed", line, window):
            return f'up=0,rx_power_dbm={OFF_DBM},state="dying-gasp"'
        light = (FAULTY_DBM if self.dim("fed", line, window) else HEALTHY_DBM) + 0.2 * self.draw(line, window) - 0.1
        light -= PORT_STEP_DB * (window in self.port_fall("fed", line))
        down = self.down("fed", line, window)
        state = "los" if down else "online"
        return f"up={int(not down)},rx_power_dbm={light:.3f}" + f',state="{state}"' * self.households

    def false_fields(self, line: str, window: int) -> str:
        """What a poller that was taken over writes: every fault is hidden, and the other lines are down, dim or off by turns."""
        calm = replace(self, first=window)
        if window < self.first + CALM_START / self.window or self.faulty("fed", line, window) or self.off("fed", line, window):
            return calm.fields(line, window)
        up, light, state = [(0, HEALTHY_DBM, "los"), (1, FAULTY_DBM, "online"), (0, OFF_DBM, "dying-gasp")][window // 20 % 3]
        return f"up={up},rx_power_dbm={light}" + f',state="{state}"' * self.households
