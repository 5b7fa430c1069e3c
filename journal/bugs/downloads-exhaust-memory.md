# Readers who saved reports by line took voters past their stated memory

Found by the test of load and access at 0.5.0. Its reading of the code also named slow readers of storms, and large bodies.

**How it showed.** Forty readers each saved a report of 2,000,000 lines. Voters peaked at 1,659 MiB, where the manual allows 628.

**Cause.** Only the counting took turns. Each download then held its whole count. Likewise a reader held a window's body after the cache had dropped it,
and any number of large changes could be read at once.

**Fix.** [Memory is counted until the answer is sent](../room-for-answers.md).

The same forty downloads now peak at 535 MiB, in one run.

**Tests.** `TestSlowReadersOfReportsHoldLittleMemory` (206 MiB before), `TestLargeChangesShareTheirRoomAndHoldUpNoSmallOne`,
`TestSlowReadersOfStormsHoldOnlyTheCacheAndTheRoom`, `TestOneNamesDownloadsKeepNoOtherWaiting`.

**Cost.** A report's first byte comes only once all its rows are written. Large answers can queue, and a second large change can get 503.
