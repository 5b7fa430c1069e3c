# One silence cost a line too much, and one answered train proved too much

These were left open by [the last fix](pings-excuses-never-end.md) of a tester's cases: pings-short-outages-read-healthy, pings-one-outage-hides-later-loss, pings-later-outages-never-alert, pings-flapping-line-goes-blind and pings-repaired-port-stays-degraded. The last row was found while weighing this one.

| how it showed | cause | fix |
| --- | --- | --- |
| With 21 members, outages of 6 s in 20 read healthy for 2 minutes. | The first two passed for bursts, and brought fast probes. Those excused the third, and all evidence went with it. | An excuse does not clear a line that had lost probes in several bursts before: it is blind for 3 minutes. The earlier outages count as one of the three that make a line flap. |
| An outage while a modem was first measured marked it for two days. | Only daily trains could clear it. | After a first silence, up to three trains come in the next slots. A second silence ends them, and so does a train that runs out. |
| 15% loss after an outage was found late. | Members save for 3 minutes, an outage uses up their tips, and a tip brought few probes for an hour. | A member that has lost probes itself follows a tip in full. One with no tip left sends 10 probes after a loss, and not 4. |
| Beside ten framers, healthy modems that count alerted for minutes while they were first measured. | One member's train had a new period to itself. That member took the modem for unlimited, and the silences of the others' trains for the line's own. | A member whose first probes or first train failed expects the others' trains for two rounds. Until then their slots excuse loss, and silences wait out a period. |

The part of the last row about first probes was [undone](v3v-line-down-at-start-flaps-unseen.md), so the figures of false alerts below no longer hold.

## Result

These are in simulated time, with no stated limit.

| | before | after |
| --- | --- | --- |
| Windows that read healthy, of 20 lines that are down for 6 s in 20 | 10 to 14 | 4 to 6 |
| Median seconds to their alert | 250 | 200 |
| Of 24 lines with an outage in their first measurement, those whose next outage of 50 s alerts | 9 | 24 |
| Median minutes to find 15% loss after an outage, on two seeds | 5.3, 4.7 | 4.2, 4.3 |
| False alerts on random modems that count, beside framers, of 335,994 healthy verdicts | 615 | 397 |
| Those verdicts that were blind | 71,425 | 74,660 |

The last two rows are the seeds 7200 to 7271 of `countingLines`, for 50 minutes, with 3 to 21 members. Six of those seeds were used to trace the cause.

On the scoreboard's unused seed 88123, `probe-loss`, `probe-flaps` and `probe-long-period` had no false incident and no unfound fault, before or after. Their delays moved by under a second. For a million lines, together:

| liars | false lines before | after | blind lines before | after |
| --- | --- | --- | --- | --- |
| None | 0.019 | 0.021 | 30 | 44 |
| Frame | 0.088 | 0.093 | 606 | 665 |

The other rows, and hiders, were not run.

## What failed

| option | why it lost |
| --- | --- |
| Doubt the line only if its loss was already likely to be a fault | Two short outages give too little evidence for that. |
| Stop saving at the first loss after a silence within the budget | It gained about 20 s on 15% loss. But members that met the end of an outage overdrew again, so outages of 10 s in 60 alerted a minute later. |
| Ten probes after any loss, whenever the tip is spent | They took the share that a port's extra pings need. Beside hiders, 10% loss on a port took 155 s, where 130 are allowed. |
| End the retests at the first train that fails | A harmless burst spoils one of 3 s too often. |
| End them only at a second silence | Short periods make none. Such modems got trains for an hour, and were over their budgets in 19 minutes of 160. |

**Tests.** `TestRandomShortOutagesAreNotHealthyThoughOneIsExcused`, `TestARandomOutageWhileAModemIsFirstMeasuredLeavesNoMark` and `TestSlightLossIsFoundSoonAfterAnEarlierFault`.

**Cost.** A line that fails a member's first train is treated by that member as one that may count. With 21 members that lasts 21 minutes, in which its silences wait a minute.

**Open.**

- Short outages still alert late: `TestKnownIssueALargeCommitteeFindsShortOutagesLate`. One line in 60, which also lost 2.7% by chance, was only blind for all 12 minutes of its run. That is [no more common than before](pings-short-outages-on-a-new-line.md).
- 15% loss after an outage is still over a minute later than on a line with no past. Most of that is the 3 minutes of saving.
