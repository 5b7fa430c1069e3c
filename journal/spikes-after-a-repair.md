# Spikes just after a repair

**Problem.** `TestEndToEnd` failed once in CI, with a mean FDP of 8% over 24 windows. Two windows had no fault, and one false alert each.

**Wrong guess.** That this was bad luck, since the bound is on an average and 24 windows are few. That would have meant changing the test.

The test's 2,000 lines were replayed through three collectors' tests, with no cluster. Where two of five lie, the smallest of three p-values decides.
A window with no fault counted as having an alert if that was under 8e-6 for some line. Most such lines had been repaired a window or two before.

**Cause.** A fault in a level makes every sample bad. That also fills the evidence for bad samples that come and go. When the level came back, only the evidence for an outage was dropped.
So two harmless spikes at one collector continued the fault, with a p-value of 1e-16.

| option | outcome |
| --- | --- |
| Score more windows, or forgive those just after a repair | Rejected. The bound is promised for every window. |
| Drop that evidence too, when a level that was away comes back for the first time | Chosen. A line that has relapsed keeps it. |

| windows with no fault, but an alert | before | after |
| --- | --- | --- |
| The 420 in which the cause was found | 28 | 11 |
| 840 others | 83, or 9.9% | 20, or 2.4% |
| Of those 420 runs, with two such windows | 8 | 0 |

A fifth of the runs have one or two more such windows than is counted here, so both shares are a little too high. `lab/detectors drills --all --lines 40 --seed 90871` prints the same before and after.

`TestSpikesJustAfterARepairDoNotContinueTheFault` failed before. `TestEndToEnd` is unchanged. Its faults follow the clock, so it can still fail by chance. We estimate one run in a thousand.
