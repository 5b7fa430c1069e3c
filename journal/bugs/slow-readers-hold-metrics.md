# Two slow readers could hold `/metrics`

**Found by** a tester, as a lead.

**Cause.** Two answers may be made at a time, and each kept its place until it had been read.

**Fix.** The answer is made in a buffer, and sent after its place is free. That costs one copy of it for each reader.

**Test.** `TestSlowReadersDoNotKeepOthersFromTheMetrics`.
