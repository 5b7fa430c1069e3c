# The score leaves out addenda

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** With every alert in an addendum, it counted none.

**Cause.** It scores a window when its late list ends.

**Fix.** Waiting would hold each row for up to a horizon. So windows with incomplete lists are scored again at the end of the run. An addendum's alert counts as true or false, and never as on time. The rows that were printed meanwhile lack it.

**Test.** `TestTheScoreCountsAddendaButNotAsOnTime`.

**Cost.** The scorer keeps those windows' lists until the end.
