# A repaired line stayed blind if its hand-over came with its reserve

Found by `TestCrashesHideNoFaultAndBlindNoLineForGood`, once other fixes had changed when answers are stored.

**How it showed.** A signal was repaired just before all collectors lost their disks. The line was still blind 120 windows later.

**Cause.** Beside a reserve, the line's present level stood in for the fault's, which a reserve lacks. That was done to an alerting baseline too, so any drift beyond its noise was the fault.

**Fix.** An alerting baseline keeps the level of its own fault.

**Test.** That one, and `TestARepairNearAnAlertingBaselineCountsBesideAReserveToo`.
