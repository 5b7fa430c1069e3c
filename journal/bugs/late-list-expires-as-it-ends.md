# A late list that outlasts the retention expires as it ends

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** With a dead committee, 1 s windows and a retention of 120, a follower missed 34 of 40 final lists. It had got their alerts in parts. In 0.5.0 a dead committee alone kept no list open.

**Cause.** Retention counts from the window, and spares its list only while that is open.

**Fix.** None yet, for lack of time. Expiry is part of logged commands, so a change needs a new kind of them.

**Test.** `TestKnownIssueAListThatOutlastsTheRetentionExpiresAsItEnds`.
