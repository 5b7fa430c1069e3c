# A report on an epoch's last window got 422

**Found by** the tester of the core.

**How it showed.** A right report, a second after the close, was told that its window was in the next epoch.

**Cause.** The state forgets an epoch once its windows are final, and reports are taken until the cutoff.

**Fix.** The report store remembers each epoch until then. One that has restarted and never knew the epoch answers 409.

**Tests.** `TestTheLastWindowOfAnEpochTakesReportsUntilItsCutoff`.

**Cost.** None.
