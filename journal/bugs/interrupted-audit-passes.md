# An interrupted audit said that no promise was broken

**Found by** a model that used the audit.

**How it showed.** It printed that line after a signal, although it exited with an error.

**Cause.** The line depended only on the violations so far.

**Fix.** The verdict also takes the reason that the audit ended early.

**Test.** `TestOnlyAnAuditThatFinishedSaysThatNoPromiseWasBroken`.

**Cost.** None.
