# A confirmed revocation was in no file

Found by the tester of the operator's tools.

**How it showed.** When all aggregators failed within a second of a revocation, a restore undid it.

**Cause.** The files were written after the answer, at most once a second.

**Fix.** A revocation or removal is confirmed only once every aggregator that answers has it on disk. Unless those are most of the voters, the answer is 504.

**Test.** `TestARevocationIsInEveryFileWhenItIsConfirmed`. The tests of restores no longer wait before the failure.

**Cost.** A handshake and a sync on each aggregator for each revocation, and 2 s while one hangs.
