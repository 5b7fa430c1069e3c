# `accept_after` ended the alerts of dead lines

Found by the tester of the collector.

**How it showed.** Each time it passed, a line under its limit read as healthy for 23 windows. A link that was down went blind for good.

**Cause.** It dropped all that a series knew, whatever had made it alert.

**Fix.** Rule 1 of [the rules for baselines](../detection-baseline-rules.md). It applies only to a departure from the baseline, to a reading that is neither dead nor past a limit, and to time with samples. `accept` keeps a limit's count too.

**Test.** `TestAcceptAfterEndsNoFaultOfADeadLineOrOnePastItsLimit`, `TestAGapDoesNotCountTowardsAcceptAfter`, `TestAcceptLeavesAValuePastItsLimitAlerting`.

**Cost.** None.
