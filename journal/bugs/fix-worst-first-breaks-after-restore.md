# Paging by rank broke after a restore

Found by the tester of the fixes.

**How it showed.** In a cluster over 25 days old, the next page got 400, or no answer.

**Cause.** Two fixes collided. A restore now skips billions of numbers, and the cursor packed ids in 31 bits.

**Fix.** The cursor has a block for each stretch of ids.

**Test.** `TestIncidentsFromBothSidesOfARestoreArePaged`.

**Cost.** None.
