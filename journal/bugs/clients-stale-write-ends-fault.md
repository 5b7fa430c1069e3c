# An old write at a start ended a standing fault

Found by a second tester of the clients and connectors.

**How it showed.** The line read healthy for good at its faulty level.

**Cause.** No sample was late before the first close. The series took the old one for a clock that had been set back.

**Fix.** That of [the replay](edge-replay-after-restart-never-reported.md).

**Test.** `TestAnOldWriteAtAStartEndsNoFault`.

**Cost.** None.
