# The audit miscounts the lines of a committee that is cut off

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** Seed 492019 of the simulator breaks `seated`: 667 of 1,000 lines were given out. The record shows all of the third committee cut off before that epoch began. Seed 730003 showed the same for an edit.

**Cause.** The checker knows lines only from what collectors were told.

**Fix.** Such a committee's lines are those that no other was given, and that every window of the epoch names blind. The sum must still be exact, so a line that reads healthy with no committee is caught.

**Test.** `TestACommitteeThatIsCutOffForAnEpochHasTheLinesThatAreBlind`. The earlier test's windows did not name those lines blind, so its record rightly still fails.
