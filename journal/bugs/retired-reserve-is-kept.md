# A retired line's reserve is never deleted

A lead from earlier work, which the developer of the lines reproduced in a unit test. It is open.

**How it shows.** Ten days after a line's retirement, its reserve is still in the store. It is no longer used, so no answer is wrong. It takes about 0.6 KB for a line with three metrics.

**Cause.** A reserve is stored by its line's name, so that it outlasts a retirement. Its age is checked only when it is read.

**What was tried.** Each window's record looked at the next 32 line ids, and deleted the expired reserves of the retired ones. The test's reserve was then gone.

**Why it is open.** That changes what an existing kind of command does, so old and new replicas would store different states, and it adds reads to every window's commit.
A kind of its own needs a new command level, which older builds cannot replay. Either costs more than the space is worth.

**Test.** `TestKnownIssueARetiredLinesReserveIsNeverDeleted`.
