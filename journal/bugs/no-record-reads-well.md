# Time with no record read as well

**Found.** By a test of readers, on real processes. Under a short retention, `graph` marked ten minutes of a dead line as well. It did the same before the cluster began, and so did a `history` from 1970 or earlier.

**Cause.** Only histories added the time that has no record, and they took window 0 for "no start was given".

**Fix.** Both add it, up to the oldest window that they really read. So a window that expires during the read is not skipped either.

**Test.** `TestAGraphHasTheSpellsOfItsLinesHistory`.
