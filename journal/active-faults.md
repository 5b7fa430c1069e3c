# Changes that finish while faults stand

## The problem

On a carrier with 0.3% of lines always faulty and 2% off, every committee of 3,500 lines has about 10 faulty lines and 70 blind ones.
[The rule then in force](placement-changes.md) let at most 5 of 21 seats change under a fault, and moved no faulty or blind line. So a rotation, a
widening, a new fleet and a removal with no spare never finished, and `--force` left the faulty lines blind. Which lines were faulty was also
[worked out again](placement-standing-faults.md) at each start: two replicas of one log had 96 and 960.

## Which lines are faulty

| option | verdict |
| --- | --- |
| Go by the incidents | They are committed late, take in lines that never alerted, and leave out faint faults. Replaced. |
| Any alert, until the line is seen well in 32 windows | Shipped. It needs only the windows. A stray alert counts too, which costs one question to its committee. |

The state is 15 bits a line, handled 64 lines at a time, in blocks of 1,024 (`go test -bench ActiveFaults ./internal/model/state`, 2,000,000 lines, on a loaded machine):

| a window | writing every block that changed | writing only those whose alerts or blind lines changed |
| --- | --- | --- |
| 0.3% faulty, 2% off, 20 stray alerts, 20 modems switched | 3.5 ms, 156 KB | 3.0 ms, 17 KB |
| Every line alerts | 5.9 ms, nothing | 6.5 ms, 15 bytes |
| A new random fifth alerts | 9.7 ms, 1.6 MB | 12 ms, 1.8 MB |

The first guess was that changed blocks would be few. But each stray alert moves a counter for 32 windows, so nearly half were. Loading now counts those windows again.

A cluster of the last release gets its list from a command, `TrackFaults`. Doing it at the start would have given replicas different lists, since each has applied a different part of the log by then.

## What a new collector tests against

| option | verdict |
| --- | --- |
| Abstain until the level improves | Loses nothing, but the line is blind for as long as the fault lasts. Kept for when no baseline is left. |
| Repeat the old committee's alert until the level improves | Invents p-values, and cannot see a repair that comes before the collector has learnt the line. Not built. |
| Hand over every line's baselines | Needs no warm-up, and is about 100 MB of log for each step that touches all committees (estimated). Not built. |
| Relay baselines through the aggregators' memory | A line's old and new committees have different owners, and a restart loses them. Not built. |
| Commit the majority's baselines of faulty and blind lines only | Shipped. |

Earlier entries refused this because it lets others shape an honest collector's test. That holds for one collector's word, and not for a majority's, which can already
raise or hide any alert on the line. Only a collector that has not yet seen the line well takes them, and an evacuated committee's are dropped.

**A median is not enough.** If only 11 of 21 answer, 10 of them may be liars. So a result is complete only when a majority of the whole committee lies close to it.

**Pollers differ.** A round trip depends on where it is measured from. When members disagree, their spread becomes the noise, and the new collector trusts
the result only once it has seen the fault against it. Otherwise it abstains.

**Only the metrics that show the fault** are handed over. A healthy metric's baseline would be months old by the time it is used, and could alert after the repair.

**A level and a noise were not enough.** The first guess was that they would be. `TestAnHeirKeepsEachFaultAndSeesEachRepair` compares an heir with the collector that it inherits
from, on 500 faults of each kind. With a guessed wander, a repaired line kept alerting in the cluster's test. With the real one, obvious faults all held, but of fades of 12 times the noise the heir missed 19, all on quantised
metrics, and it alerted in 27 windows after repairs, on round trips with heavy tails. With the step and the share of stray samples handed over too, it misses 3 (the old collector misses 1 that the heir has), and alerts in none.

**A dead line** looks to a new collector like one that never answered, which has no verdict. So the committee also says which probes and links have worked.

**Short faults are not asked about** unless a change is under way, since a question costs 21 frames each way.

## Results

`go test -v -tags integration ./internal/aggregator/handover` runs three aggregators and 27 real collectors in simulated time, with k = 9, one liar in each committee, and 4,000 lines of which 12 are faulty and 80 off.
Every fault alerted in every window of every change, and only the lines that were off were blind.

| change | steps | windows |
| --- | --- | --- |
| Remove a collector with no spare | 2 | 50 |
| Widen to 11 | 2 | 90 |
| Rotate | 5 | 185 to 220 |
| Replace every collector | 5 | 220 |

## Metrics that are polled seldom

A move waited only for metrics polled once in 7 windows or more often, and five-minute polls are common. A fault that only such a metric showed was lost if it began after the move.
A rehearsal now tells lines that are being learnt from lines with no samples, and a step waits up to 50 warm-ups for the first kind. With five-minute polls it takes
630 windows in place of 45. Handing over every line's baselines would remove that wait.
