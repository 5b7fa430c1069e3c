# edge-young-flag-learns-its-fault

**Found by** a tester of collectors.

**How it showed.** An undeclared flag that fell from 1 to 0 between its 16th and 29th polls read healthy for good.

**Cause.** The report blamed the young baseline's noise. Holding that back was not enough: p stayed at 1. A series' first 20 tested windows count as healthy history at once. So each 0 raised the share of bad samples that the next was tested against. The noise was a second cause, which alone hid a flag that rose to 1.

**Fix.** `leftConstant` in `internal/collector/detect/learn_early.go`. From its 15th window to its 40th, a gauge that has had only one value learns nothing while it is past its tolerance: no level, noise or history. Those samples join its history if it comes back with no alert.

**Test.** The seeded `TestAFaultInASteadyGaugeIsFoundAtAnyAgeAfterItHasSettled`, which failed first.

**Cost.** A flag that is steady for 15 windows and then changes for a harmless reason alerts, as it already did from its 30th.

On the quick scoreboard, with the unused seed 78131, this fix and that of seldom polled targets changed no polled p-value in 220 rows. `BenchmarkPlant/poll=1s/storm=false` took 42.9, 38.9 and 38.3 ms before, and 51.2, 31.1 and 40.9 ms after, run alternately. The machine was too busy to show a small difference.

**Left.** A sweep of 21 kinds of gauge over 20 onsets found two marginal faults that a young baseline still learns. One is a noisy margin's fall by just twice its tolerance, in windows 17 to 19. The other is a count that goes from 3 to 2 before its 27th poll.
