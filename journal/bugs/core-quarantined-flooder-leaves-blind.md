# A flooder's lines stayed blind after its quarantine

Found by the tester of the core.

**How it showed.** One of three collectors flooded, and an honest one started on an empty disk. All 40 healthy lines were still blind 120 windows after the flooder was quarantined.

**Cause.** Three disputed answers made the learner unsure, and it kept no record of why. Only the others' verdicts could end that, and they were too few without its own.

**Fix.** A learner remembers [who accuses a line](core-quiet-liars-teach-successor.md), and keeps asking about them. The word of one that is quarantined, revoked or retired ends at the next answer, within 4 windows.

**Test.** `TestAFloodBlindsALearnerOnlyUntilItsQuarantine` and `TestAFloodDoesNotBlindLearnersThatMeasureAsTheReserveSays`.
