# A line was blind for 90 windows after its loss had ended

Found by the review of loosened tests.

**How it showed.** After an evacuation, a repaired line stayed blind three times as long as in 0.4.0.

**Cause.** A collector counted as a witness of a fault only if it tested the series against an anchor, or the series had no level. A percentage of loss has a level, and a distrusted anchor is never tested against.

**Fix.** Loss is judged by its limit, which needs no baseline. So whoever has found it is a witness.

**Test.** `TestTheEndOfALossIsSeenAfterAnEvacuation`, the former known issue. `TestTheEndOfALossEndsNoFaultInALevelWhoseBaselineIsLost` has its 30 windows back.

**Cost.** None.
