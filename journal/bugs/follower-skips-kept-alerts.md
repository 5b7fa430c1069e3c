# After a restore, followers skipped the late alerts that it kept

**Found by** a tester's recorded run.

**How it showed.** `alerts --follow --late` never printed the kept alerts of a list that came after a lost, empty one.

**Cause.** The `next` of a 410 jumped to the end of the span of lost lists.

**Fix.** It stops at the first that has alerts.

**Test.** `TestNextSkipsNoListThatARestoreKeptAlertsOf`.

**Cost.** None.
