# A fault in the warm-up became the baseline (K15)

Found by the project's own trials.

**How it showed.** A margin fell from 20 dB to 10 in a line's third window, and the line read as healthy for good.

**Cause.** The warm-up learnt every window, since a line may settle after it is switched on.

**Fix.** From the third window on, one is left out if it is worse by twice the tolerance, and leaves the line a tolerance worse than nine lines in ten (`detect/learn_early.go`).
That takes a known bad direction and ten lines. A `limit` already alerted during the warm-up.

**Test.** `TestAFaultInTheWarmUpAlertsIfItsNeighboursShowIt`, `TestALineThatSettlesInItsWarmUpIsHealthy`.

**On the way.** Leaving out lone windows left a delay's spikes unlearnt, and gave more small p-values in the trial. Asking for two windows everywhere let the first become noise, and faults were missed.
So only delays, and the first five windows, ask for two. A warm-up that checks an improvement in a faulty line is left as it was: `TestADoubtOutlastsAnyOtherChange` failed otherwise.
With a stated tolerance of nothing, noise passed for a fall, which `TestALearnerDoesNotSideWithLiars` showed. So the tolerance here is at least the guessed one.

**Cost.** One of the worst lines that settles by so much alerts until it is accepted. While any line is warming up, up to 256 levels are sorted in each window.

**Still open.** Where other lines are healthy at the new level, a line that settles gives the same samples, and so do its neighbours.
`TestKnownIssueAFaultInTheWarmUpBecomesTheBaseline` now has such neighbours.
