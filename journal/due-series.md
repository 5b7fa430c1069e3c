# A series is due because it is declared

**The problem.** Whether a line could do without a gauge that had stopped was inferred: from its repeats, from 60 polls in a row, and from other lines. So a line read healthy if a poller dropped the metric everywhere, if a noisy light stopped early, or after a move.

**The rule.** A declared gauge, or a level in decibels, is due once it has worked. Two counters on each series went, with the code that kept them.
The price is that a renamed gauge, or a sender that leaves out unchanged values, blinds its lines until the config says `optional`. A gauge that no line was sending at the upgrade is not missed.

**Wrong guesses.**

- That the rule would carry across a move by itself. A new collector excused any missing series once others saw the line well. It no longer excuses one that is due.
- That one of several series is due from its first sample, as a sole one is. Interfaces that all took their neighbours' numbers then stayed blind. A sibling needs a baseline first.

## Light at exactly 0 dBm

| option | a module begins to measure | a noiseless 0 falls |
| --- | --- | --- |
| 0 is a level if the link is up, as before | Alerts for good | Alerts |
| 0 is no reading | Healthy | Healthy, and alerts for good once it is repaired |
| No reading, but blind unless another line is as dim. Chosen at first, and [then dropped](meanings-tested.md). | Healthy | Blind if no line is as dim, and otherwise healthy |

    audit/scoreboard/compare ec2c9e8d --quick --seed 41

| polls of 60 s, for each million lines and day | before | after |
| --- | --- | --- |
| False incidents, `light-first-measured` | 4.37 (12 seen) | 0 |
| Missed faults, `light-falls-from-zero` | 0 | 0.00009 (24 of 24 seen) |

The rates rest on the scoreboard's made-up shares of such lines. No other row changed, with or without liars, by this or by the new profiles and rules of identity.

**A dark line that was repaired as its collectors were replaced** stayed blind, and the cause was not known. Its collectors had offered what it read while it was dead as its healthy level. A line whose link has never worked now offers no level.
The old test also gave that line a working neighbour's anchors, against which blind is right. It now tries both.
