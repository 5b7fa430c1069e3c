# Quarantining silent members ended the wait for their committee

**Found by** a new tester of the core, on real processes. 0.7.0 has it too.

**How it showed.** Three of five members were cut off for over a horizon, and two of those were quarantined. A fault that all five had found was lost.

**Cause.** A committee counted as silent only if it had no view. Two reports are most of the three seats that counted, so they made one, though three are needed to alert.

**Fix.** It is silent whenever fewer seats have reported than an alert needs.

**Test.** `TestTheHorizonRestartsWheneverTooFewSeatsReportToAlert`, for each number of quarantined and reporting seats. `TestQuarantiningSilentMembersEndsNoWaitForTheirCommittee` has the whole story. Both failed before.
The first fix looked only at finished lists, and passed its unit test while the case still showed: a window with no line in doubt has no list to finish.

**Cost.** Missed windows stay open while such a committee stays so, as they do beside a dead one.
