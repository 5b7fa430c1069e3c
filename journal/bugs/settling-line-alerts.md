# A healthy line that settled far below its neighbours alerted for good

Suspected in a review of [the fix for faults in the warm-up](k15-fault-in-warm-up.md), and reproduced by a developer.

**How it showed.** A new line's margin read 31 dB for 2 to 10 windows and then 10, among lines at 20. All 580 windows after its warm-up were clear faults. In 4fb5333 none was. A line that settled smoothly from its first sample did not alert.

**Cause.** Any steady first level was taken for the healthy one.

**Fix.** Two signs say that it is not: the collector saw the line come up, or that level is two tolerances better than nine lines in ten. Such a line learns where it settles.

**Test.** `TestALineThatSettlesFarBelowItsNeighboursIsHealthy`.

**Cost.** A fault in such a line's warm-up is learnt, as in 4fb5333.

**Still open.** A line that begins at its neighbours' 20 dB and settles at 10 gives, sample for sample, the fault of `TestAFaultInTheWarmUpAlertsIfItsNeighboursShowIt`. Any test errs on one of the two.
It alerts, as the same step does after the warm-up, since an operator can accept a false alert and cannot see a missed one: `TestKnownIssueALineThatSettlesFromAUsualLevelToAPoorOneAlerts`.
