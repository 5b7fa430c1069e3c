"""What the rules that judge one record have found."""
from __future__ import annotations

import json
import math
from collections import Counter, defaultdict
from pathlib import Path


class Findings:
    """A rule whose name begins with NOTE is a known or allowed cost, and breaks no promise."""

    def __init__(self) -> None:
        self.found: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()

    def describe(self, detail: object) -> str:
        return str(detail)

    def expect(self, holds: object, rule: str, *detail: object) -> None:
        self.counts[rule] += 1
        if not holds:
            self.found[rule].append(" ".join(map(self.describe, detail)))

    def report(self, folder: Path, examples: int = 4) -> bool:
        """Prints them, and saves each rule's cases and breaches in rules.json. Returns whether a promise is broken."""
        (folder / "rules.json").write_text(json.dumps({rule: [count, len(self.found.get(rule, ()))] for rule, count in self.counts.items()}))
        print("held:", {rule: count for rule, count in sorted(self.counts.items()) if rule not in self.found})
        for rule, details in sorted(self.found.items()):
            title = f"{'' if rule.startswith('NOTE') else 'BROKEN '}{rule}: {len(details)} of {self.counts[rule]}"
            print(title, *(detail[:400] for detail in details[::math.ceil(len(details) / examples)]), sep="\n    ")
        return any(not rule.startswith("NOTE") for rule in self.found)
