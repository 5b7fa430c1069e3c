#!/usr/bin/env python3
"""Keeps lines faulty in many kinds of metric across an upgrade, repairs them, and prints each line's verdicts.

A is an alert, b blind, and a dot healthy. With --control the cluster only restarts on the earlier program.
"""
from __future__ import annotations

import argparse
import itertools
import random
import signal
import time
from dataclasses import dataclass

from rig import BINARY, Cluster, Node, alerting, each, main, sleep_until, spawn


@dataclass(frozen=True)
class Kind:
    """A counter's values are its rates. With a label, each line has a second series that stays well."""

    name: str
    well: float
    bad: float
    noise: float = 0
    counter: bool = False
    label: str = ""


KINDS = [
    Kind("rx_power_dbm", -20, -28, 0.1), Kind("rx_power_dbm", -20, 0, 0.1), Kind("tx_power_dbm", 0, -8), Kind("rtt_ms", 20, 90, 0.3),
    Kind("snr_db", 30, 20, 0.1, label="way"), Kind("loss_ratio", 0, 1), Kind("loss_ratio", 0, 0.4), Kind("ifOperStatus", 1, 2, label="ifName"),
    Kind("onu_state", 5, 2), Kind("crc_errors_total", 0, 300, counter=True), Kind("rx_bytes_total", 1e6, 0, 1e3, True),
    Kind("ifSpeed", 4294967295, 1e8), Kind("ifSpeed", 1e9, 1e8), Kind("node_network_speed_bytes", 125e6, 125e5, label="device"),
    Kind("node_network_speed_bytes", 125e6, -125000, label="device"), Kind("node_network_receive_frame_total", 0, 300, 0, True, "device"),
    Kind("node_network_carrier_changes_total", 0, 30, 0, True, "device"), Kind("node_network_receive_fifo_total", 2, 300, 1, True, "device"),
    Kind("rx_error_packets", 0, 300, counter=True), Kind("rx_crc_packets", 20, 900, 3, True), Kind("rx_dropped_packets_total", 20, 900, 3, True),
    Kind("rx_bad_packets", 0, 300), Kind("rx_lost_packets", 20, 300, 2), Kind("fec_corrected_bytes", 100, 9000, 5, True),
    Kind("input_power_instant", -20, -28, 0.1), Kind("input_power_instant", -20, 0, 0.1), Kind("input_power_instant", 0, -8),
    Kind("input_power_latest_value", -20, -28, 0.1, label="name"), Kind("output_power_latest_value", 0, -8),
    Kind("statistics_in_error_packets", 0, 300, counter=True), Kind("statistics_in_fcs_error_packets", 20, 900, 3, True, "interface_name"),
    Kind("statistics_carrier_transitions", 0, 30, counter=True), Kind("counters_in_jabber_frames", 0, 300, counter=True),
    Kind("counters_in_late_collision", 0, 300, counter=True), Kind("gponOntAniOpInfoRxOpticalSignalLevel", -10000, -32768, 30),
    Kind("docsIf31CmtsCmRegStatusPartialSvcState", 2, 4), Kind("docsIf31CmStatusOfdmaUsRangingStatus", 4, 2),
    Kind("docsIf31CmtsCmUsOfdmaChannelMeanRxMer", 4000, 3000, 10), Kind("docsPnmCmDsOfdmRxMerMean", 4000, 3000, 10),
    Kind("docsIf31CmtsCmUsOfdmaChannelRxPower", 20, -80, 1), Kind("docsIf31CmStatusOfdmaUsT3Timeouts", 0, 30, counter=True),
    Kind("docsIf31CmDsOfdmProfileStatsUncorrectableCodewords", 0, 300, 0, True, "docsIf31CmDsOfdmProfileStatsProfileId"),
    Kind("smokeping_loss_ratio", 0, 1, label="host"), Kind("smokeping_rtt_seconds", 0.02, 0.09, 0.0003),
]
ROLES = ("well", "well", "well", "fails later", "faulty", "fails meanwhile", "repaired soon")


def run(control: bool) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--kill", action="store_true", help="crash the earlier programs, and the new ones 3 s after their start")
    parser.add_argument("--wipe", action="store_true", help="give the new collectors empty disks, so that they go by the stored anchors")
    o = parser.parse_args()
    lines = {f"L{n}": pair for n, pair in enumerate(itertools.product(KINDS, ROLES))}
    with Cluster(lines=len(lines), earlier=o.earlier) as c:
        failure, stop, repair, end = (c.now_window() + n for n in (60, 110, 180, 230))
        spells = {"well": (end, end), "faulty": (failure, repair), "fails meanwhile": (stop + 1, repair),
                  "fails later": (stop + 15, repair), "repaired soon": (failure, stop + 20)}

        def field(line: str, window: int, role: str) -> str:
            kind, (first, last) = lines[line][0], spells[role]
            noise = random.Random(f"{line} {window} {role}").gauss(0, kind.noise)
            if kind.counter:
                total = 1000 + kind.well * (window - failure + 99) + (kind.bad - kind.well) * max(0, min(window + 1, last) - first)
                return f"{kind.name}={round(total + (0 if first <= window + 1 <= last else noise))}"
            return f"{kind.name}={kind.bad if first <= window < last else round(kind.well + noise, 4)}"

        def fields(line: str, window: int) -> str:
            kind, role = lines[line]
            series = [(f",{kind.label}=a", role), (f",{kind.label}=b", "well")] if kind.label else [("", role)]
            return "link_up=1" + "".join(f" {int((window + 0.35) * 1e9)}\nm,line={line}{label} {field(line, window, how)}" for label, how in series)

        def restart(nodes: list[Node], seconds: float) -> None:
            each(lambda who: c.kill(who, signal.SIGKILL if o.kill else signal.SIGTERM), nodes)
            time.sleep(seconds)
            for who in nodes:
                if o.wipe and seconds and who in c.names:
                    c.replace_disk(who, None)
                c.start(who, *(["--metric-label", "_field"] if who in c.names else []))

        c.boot()
        restart([*c.names], 0)
        for name in c.names:
            spawn(c.keep_feeding, name, fields)
        sleep_until(stop - 10)
        c.programs = dict.fromkeys(c.programs, o.earlier if control else BINARY)
        restart([*c.aggregators], 1)
        for moment in (stop, stop + 6)[:1 + o.kill]:
            sleep_until(moment)
            restart([*c.names], 3)
        sleep_until(end + 5)
        verdicts = dict.fromkeys(lines, "")
        for window in range(failure - 5, end):
            alerts = alerting(c.ask(f"windows/{window}/set")) | alerting(c.ask(f"windows/{window}/late"))
            blind = set(c.ask(f"windows/{window}/blind")["lines"])
            for line in lines:
                verdicts[line] += "|" * (window in (failure, stop, repair)) + ("A" if line in alerts else "b" if line in blind else ".")
        broken = False
        for line, (kind, role) in lines.items():
            _, before, after, repaired = verdicts[line].split("|")
            down = spells[role][1] == repair
            wrong = repaired[-1] != "." or after[-1] != ".A"[down] or (role, before[-1], "." in after) == ("faulty", "A", True)
            if wrong := wrong or role == "well" and "A" in after:
                broken = True
            if wrong or role == "faulty":
                runs = (mark + str(len(list(same))) * (mark != "|") for mark, same in itertools.groupby(verdicts[line]))
                print("WRONG" if wrong else "right", line, kind.name, kind.well, "to", kind.bad, role, *runs)
        return broken


if __name__ == "__main__":
    main(run)
