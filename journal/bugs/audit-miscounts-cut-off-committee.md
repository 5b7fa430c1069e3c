# The audit miscounts the lines of a committee that is cut off

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** Seed 492019 of the simulator breaks `seated`: 667 of 1,000 lines were given out. The record shows all of the third committee cut off before that epoch began.

**Cause.** The checker knows lines only from what collectors were told.

**Fix.** None yet. Skipping the count would be less strict, so the record needs the number of lines in each committee.

**Test.** `TestKnownIssueTheAuditMiscountsTheLinesOfACommitteeThatIsCutOff`.
