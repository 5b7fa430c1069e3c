# A repaired line kept alerting on its everyday losses

Found by the tester of the collector's test.

**How it showed.** Single lost probes brought the alert back for up to three minutes after a repair.

**Cause.** Each stray loss was taken for part of the old episode, and stretched its usual gap.

**Fix.** `count.learnGap` learns nothing from a pause of over four usual gaps.

**Test.** `TestStrayLossesAfterARepairDoNotBringTheAlertBack`.

**Cost.** Of 200 repaired lines with 0.3% of everyday loss, 22 windows were at 1e-6 in the second and third minutes, and none later.
