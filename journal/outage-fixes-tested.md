# Testing the fixes for outages

A tester who had not written them ran them as separate processes, on a busy machine.

## Collectors that start without a cluster

| scene | outcome |
| --- | --- |
| A saved assignment that is cut short, another collector's, or a folder | Ignored, with a warning. |
| One from before a rotation or a committee's closing, or of an epoch that a restore undid | The dead line alerted, and no other. |
| A revoked collector | The file went. One that is being replaced keeps it during the warm-up. |
| No network at all for 40 s, with probes | Blind, and no false alert. |
| Addresses that changed while the collectors were off | No false alert. A line that had moved to a dead address, with no date, read healthy until 8 s after the link, since its old one still answered. |
| Clocks an hour behind, or an hour or ten days ahead | Old faults stayed, and new ones were found. |
| A line retired and put back at another address in a cut, also with a restart | No false alert. |
| A committee cut off across a backup and a restore | Its addenda got every fault. Lists that were open at the backup did not, as the manual says. |

Wrong clocks showed three bugs, all from that fix: [lost changes of state](bugs/guessed-clock-drops-a-change.md), [deleted graphs](bugs/guessed-clock-deletes-graphs.md) and [misdated faults](bugs/second-restart-misdates-faults.md). Kafka was not tried with a wrong clock.

## What a dead committee costs

Each run had one voter and three mergers. The first had 300,000 lines, windows of 0.5 s and an edit every 30 s. So the horizon was 600 windows, and up to 1,680 stayed open.

| open windows | 600 | 1,200 | 1,680 |
| --- | --- | --- | --- |
| The voter's memory, MiB | about 175 | 195 | 207 |
| A merger's | about 135 | 140 | 142 |
| The voter's writes in a window, MB | about 0.2 | 0.5 | 0.7 |
| Its data folder, MiB | 54 | 54 | 54 |

No window was deferred, and the slowest took 1.6 s. With 1,350 open, a backup took 0.1 s and a report 6 s. Removing the committee took 45 s, as its two steps need. Its addenda had ended a horizon later. Retention expires no window until its addendum has ended.

The second had 2,000,000 lines, a horizon of 90 windows, and 40 lines edited in every window. After 190 windows the voter's peak was 621 MiB and a merger's 323, against 648 and 308 before the change. The median delay was 368 ms against 354.

A third, like the first but with an edit every 1.5 s, had about one core for all its processes. It began to defer windows after 1,200, while a report was being made, which took 49 s. The earlier build deferred none, and took 7 s.

Healthy collectors pay too. An open window keeps the reports of every committee with a line in doubt, and with simulated noise `decided` lagged for all three collectors that were asked. Each then keeps up to 1,170 reports instead of 90, and a JSON reporter is told to repeat them. A simulated collector grew by under 1 MB.

That is less harm than losing hours of a committee's faults, so the change stays.

## Logged commands

No release has kinds 2100 or 2300. Kind 64 is applied as the restored folder is written. It, and the released kinds 65 and 4, share code that now keeps addenda. Without an addendum that does what it did before, and no release has stored one.

## Changed tests

| test | verdict |
| --- | --- |
| Six known issues that now assert the right answer | As strict, or stricter. |
| `TestAnAddendumGrowsAndItsListNeverChanges`, "restored" | It had asserted the bug. As strict. |
| `TestASavedReportBlamesNoLineForItsOldAddress` | Stricter. |
| `TestAFaultThatBeginsAfterAPowerCutIsRecorded` | A later commit had dropped a window, and the check of a healthy line. Both are back. |

The shorter wait under frequent edits had no test. It is now `TestKnownIssueFrequentEditsShortenTheWaitForACommitteeThatIsCutOff`.
