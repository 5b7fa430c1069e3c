# A quarantine did not end an accusation from before a rotation

Found by the developer of [the disputes](core-quiet-liars-teach-successor.md), by reading.

**How it showed.** In a unit test, a learner named a flooder by an alias from before a rotation, and was not told of its quarantine. The line would stay blind until it was accepted.

**Cause.** Aliases are encrypted under the placement key, and the old key was gone.

**Fix.** The state keeps each former alias key, from level 5 on. An old alias is resolved only to say that its collector is excluded.

**Options that were dropped.** A key that never changes, or a full answer about old aliases, would show the holder of a leaked key who has its lines after the rotation. Ending every old accusation would let a rotation silence an honest witness.

**Test.** `TestAQuarantineEndsAnAccusationFromBeforeARotation`.

**Cost.** 32 bytes for each rotation. An accuser cannot withdraw what it said before one: that still takes a majority, a reserve, an improvement, an acceptance or its quarantine.
