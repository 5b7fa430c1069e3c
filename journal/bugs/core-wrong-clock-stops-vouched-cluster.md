# Two vouched voters decided nothing while one clock was off

**Found by** the tester of the core.

**How it showed.** No window was decided, and `status` showed nothing wrong.

**Cause.** The clock took no time from two readings that differ, and after a joint start there was no peer to borrow from.

**Fix.** After 3 s the leader takes the earlier clock, unless the log shows that it is wrong, and the others borrow its time. Too early can be corrected, while too late decides windows before their reports exist. `status` warns for as long as the two differ.

**Test.** `TestTwoVouchedVotersDecideThoughOneClockIsWrong` and `TestATieGoesToTheEarlierClockThatTheLogAllows`.

**Cost.** A clock that is slow by less than the outage lasted cannot be told from a right one. The cluster then runs that much late, until it is set or a third voter runs.
