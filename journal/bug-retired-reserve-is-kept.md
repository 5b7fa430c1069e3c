# A retired line's reserve is never deleted

A lead from earlier work, which the developer of the lines reproduced in a unit test. It is open.

**How it shows.** Ten days after a line's retirement, its reserve is still in the store. It is no longer used, so no answer is wrong. It takes about 0.6 KB for a line with three metrics.

**Cause.** A reserve is stored by its line's name, so that it outlasts a retirement. Its age is checked only when it is read.

**Why it is open.** Replicas must delete it at the same entry, which takes a new command level. That was not tried.

**Test.** `TestKnownIssueARetiredLinesReserveIsNeverDeleted`.
