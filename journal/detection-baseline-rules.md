# Rules for changing a baseline

**Problem.** The test dropped or replaced a baseline in eight places. Most had been added to stop one false alert, and each could make a real fault normal.
All honest collectors make the same mistake, so no majority corrects it.

## The rules

They are at the top of `recovery.go`.

1. Only acceptance makes a bad level normal. Nothing makes a dead reading, or a value past its limit, normal.
2. Healthy must be earned. A series alerts until its level is found back, and teaches nothing for 16 windows after that.
3. After a gap or a fault, a baseline catches up only with drift that the line has shown to be its own.
4. A line that is back at its old good level is healthy.
5. A baseline is dropped only if it was a guess that later samples have disproved.

Rule 3 knows three kinds of drift. The line has been at that level in the last few days. Or the fault's own level moved as far, and as slowly as a baseline may.
Or the tolerance is within the noise, and says nothing. In each case most of the fault must have gone.

Two property tests hold the rules, on ten kinds of metric. Each draws eight of: gaps, dips, restarts, moves, flapping neighbours, a first answer and slower polls.
In one, a lasting fault never reads healthy, and is blind for at most four polls after each event. In the other, a healthy or repaired line never alerts, and has a verdict within four polls.
`go test ./internal/collector/detect -run 'Lasting|Repaired' -first-seed 5000 -seeds 1000` tries others.

## Measured

Both with seed 1. "Before" is the code with spells and heavy tails, but without these rules and the fixes that came with them.

| | 4fb5333 | before | after |
| --- | --- | --- | --- |
| `audit/trial`: failing cases, of 2,510 | 827 | 756 | 747 |
| Healthy windows at 1e-7 | 12,305 | 1 | 1 |
| Lines still alarming after a repair | 13 | 2 | 0 |
| Faults' windows that are clear, at ten samples a window | 95.6% | 96.6% | 97.8% |
| The same, at one | 90.7% | 91.9% | 92.6% |
| `drills --all`: faults found in time | 17,960 | 17,913 | 17,936 |
| Later windows that held | 415,679 | 427,699 | 428,428 |
| Overdue windows after a repair | 4,135 | 2,519 | 2,524 |
| Healthy windows at 1e-7 | 15 | 0 | 0 |

The drills find 0.1% fewer faults in time than 4fb5333 did. Outages in a new collector's first minute are now blind, and light loss in a ratio must outlast congestion. Both ended false alerts.
`night --lines 200000 --seed 6021` has one false alert in 200 windows, before and after.

## What went wrong on the way

- A fault kept the bound that it began with, so that neighbours could not widen it. Stating a larger tolerance then ended no alert. The tolerance now always counts.
- Rule 4 first applied after `accept` too. But after a new speed profile, a fall to the old one is a fault. It applies after `accept_after`, where nobody has said that the change is harmless.
- A line that keeps dipping past its limit alerts for a while after its repair, like one with partial loss. The second property test has a steady fault past a limit, and no such dips.

## Not done

A counter with no tolerance is still learnt afresh when it is polled four times as often, unless it is alerting. A fault that begins in that warm-up is lost.
Testing it at its old pace for good would keep the baseline, but would never use the quicker polls.
