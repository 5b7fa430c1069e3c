# `/readyz` said ready on a hung disk

**Found by** reading the code.

**How it showed.** A voter whose disk hung said `ready`, and answered reads of the present with 503. Each TLS handshake of a reader also read the store, and so could hang with it.

**Cause.** Readiness asked only whether the replica had once caught up, and knew a leader. The position that dates a connection was read from the disk.

**Fix.** An aggregator that has failed two barriers in a row is not ready. The position is kept in memory, beside the head.

**Test.** `TestAnAggregatorWhoseDiskHangsIsNotReady` and `TestAGreetingReadsNoDisk`.

**Cost.** Two more reads of small keys for each command that is applied.
