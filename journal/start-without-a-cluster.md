# A collector starts without its cluster

## The problem

A power cut restarts collectors and aggregators together, and collectors are back first. They tested nothing until an aggregator answered, so the faults of just that time were never recorded. A collector lacked two things: its lines, and the cluster's time.

## Options

| for | option | outcome |
| --- | --- | --- |
| Lines | Always start from the saved assignment | Not built. Every ordinary restart would probe stale addresses for a moment, and so would a revoked collector. |
| Lines | Use it only if no link comes within a second | Chosen. The collector is then like one that was cut off, and the rules for missed edits, moves and addresses apply unchanged. |
| Time | Trust the machine's clock | Not built. A power cut can reset it. Faults would be dated wrongly, and a clock that is behind would overwrite the last run's reports. |
| Time | Drop the reports if the guess proves wrong | Not built. Machines of one kind fail alike, so a whole committee would lose its faults. |
| Time | Guess, and move the reports by the error | Chosen. The guess is the machine's clock plus its last known difference, and never before the last saved report. |

At first a moved report kept all its verdicts. On real programs, with collectors 30 s behind and pollers on time, a dead line then read healthy for 10 windows: the samples had waited for the guessed windows. So a moved report now keeps only its clear faults.

The recalled list of aggregators is not used for dialling, since `cluster.json` may be newer.

## What the disk shows

`data/assignment` has the lines, their addresses and the collector's own seat, and names no other member. The key in the same folder can fetch all of that. Only its owner may read the file. It is ignored under another collector's or cluster's certificate, and deleted when the cluster refuses the collector.

## What it leaves

- A collector that was revoked while it was off, and that reaches no aggregator, probes its old lines. So does one that was cut off. Its reports count for nothing.
- If only the collector's clock is behind, and not its poller's, a fault is recorded that much later than it began: `TestKnownIssueAFaultInAnOutageIsRecordedLateIfOnlyItsCollectorsClocksAreBehind`.
- If a clock jumps between two restarts in one outage, the first run's reports are misdated, unless a right clock was reset: `TestKnownIssueAClockThatJumpsBetweenTwoRestartsInAnOutageMisdatesReports`.
