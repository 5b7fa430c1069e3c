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
| Drop that evidence too, when a level that was away comes back for the first time | Tried first. A second reader found that at slow polls one good sample then ended a fault. A line that began to flap read healthy in 182 windows of 480, against 37. |
| The same, but only after five samples in a window, and if the fault had no gaps | Chosen. Slow polls are as before. At one poll a second, 13 patterns of flapping read healthy in 2,637 windows, against 2,588. |

| windows with no fault, but an alert | before | first try | chosen |
| --- | --- | --- | --- |
| The 420 in which the cause was found | 28 | 11 | not run |
| 840 others, in 420 runs | 83, or 9.9% | 20, or 2.4% | 28, or 3.3% |
| Those runs with two such windows | 8 | 0 | 1 |

A fifth of the runs have one or two more such windows than is counted here, so the shares are a little too high. `lab/detectors drills --all --lines 40 --seed 90871` printed the same before and after the first try, so the drills miss both the bug and that cost.

`TestSpikesJustAfterARepairDoNotContinueTheFault` failed before. `TestEndToEnd` is unchanged. Its faults follow the clock, so it can still fail by chance. The replay, which assumes the worst attack, suggests one run in several hundred.
