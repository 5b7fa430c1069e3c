# The score leaves out addenda

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** With every alert in an addendum, it counted none.

**Cause.** It scores a window when its late list ends.

**Fix.** None yet. Waiting would hold each row for up to a horizon, so rows must be scored again instead.

**Test.** `TestKnownIssueTheScoreLeavesOutAddenda`.
