# A backup gave up on a store with several corrupt blocks

Found while the fix for corrupt addresses was tried on real programs.

**How it showed.** With nine corrupt blocks of keys on a sole voter, `quorvet backup` said "no answer in time".

**Cause.** The aggregator finds the ends of each hidden range before it sends anything, which took over the client's 10 s.

**Fix.** A backup may take 10 minutes to begin, and pause for a minute. Other aggregators are still asked meanwhile. That backup then restored all 150,000 lines' addresses and labels.

**Test.** `TestABackupMayTakeLongerToBeginThanAnotherAnswer`.

**Cost.** If every aggregator's disk hangs, the command takes that long to fail.
