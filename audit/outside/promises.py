"""The promises of the manual, and the rules that check each."""
from __future__ import annotations

import re

# The first pattern that matches the start of a rule's name gives its promise.
PROMISES = {
    "Recovery: outages, damage, restores, vouches, full disks and changes of voters": r"V",
    "Probing: times, rates and addresses": r"Q",
    "Paging: what a receiver gets": r"W",
    "Guarantee 1: decided once": r"B1|A4 (digest|chain|late|verify)|C2 the lists",
    "Guarantee 2: durable and in order": r"B2|A3 no 404|C17|O3 O9",
    "Guarantee 3: few false alerts": r"B3|B8 a set|B8 D1 G2 a healthy fed|B5 B8|D2|E7",
    "Guarantee 4: on time, or labelled, and nothing invented": r"B4|C16|B5",
    "Guarantee 5, detection: no clear fault is hidden": r"C1 |C10|E8|D14",
    "Guarantee 6: blindness is named": r"C2 a clear|C2 D5|C12|D4|G4|G5",
    "Guarantee 7: no waiting": r"C3|E10",
    "Guarantee 8: no faults of its own making": r"B8 D1 G2 a healthy probed",
    "Guarantees: an addendum waits until its horizon, and no longer": r"H|C2 a complete|A2",
    "Guarantees: a merger's failure causes no election": r"M",
    "Guarantees, recovery: a wrong clock costs nothing, and is named": r"T",
    "API: the annex is decided with its set": r"N1",
    "Causes: lines that are off": r"N",
    "Places: ports and nodes": r"P[123] ",
    "Relays": r"R",
    "Inventory: large edits": r"E",
    "Inventory: small edits": r"P[89]|A5 A6 A7",
    "API: statuses, events, changes and followers": r"A3|A5|A6|A7|A10|A11|A13",
    "API: histories, reports and graphs agree with the windows": r"A1 |A9|I9|I12|I13",
    "Incidents and pages": r"I",
    "Roles and revocations": r"S",
    "Stories with their own judges": r"",
}


def promise_of(rule: str) -> str:
    return next(promise for promise, pattern in PROMISES.items() if re.match(pattern, rule))
