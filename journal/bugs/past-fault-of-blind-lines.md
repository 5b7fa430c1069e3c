# A fault during an outage was not recorded if its lines were blind afterwards

**Found by** a reader of the code.

**How it showed.** No incident had the fault.

**Cause.** Lines in any incident counted as recorded.

**Fix.** Only those in a fault do.

**Test.** `TestAFaultInAnOutageIsRecordedThoughItsLinesAreBlindAfterwards`.

**Cost.** None.
