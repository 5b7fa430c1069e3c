# A burst of failing handshakes locked readers out

**Found by** the stress tester. After 600 handshakes from one address, each with 100 possible issuers, no reader connected for two minutes.

**Cause.** An address's credit was looked at only when a handshake began. The wait for a turn to finish had no deadline, and a turn could check 100 signatures.

**Fix.** On every route, a client may send 16 KiB of hello and 4 KiB more. Credit is looked at again when the turn to finish comes, and an address that has none moves to the slow lane.
That wait ends at the handshake's deadline. The slow lane rests for three times as long as each such turn took.

**Tests.** `TestALongChainOfCertificatesIsRefusedUnchecked`, `TestABurstOfFailingHandshakesLeavesTheLaneToOthers`.
The case's script gives no result now, since it does not expect handshakes to be refused while it prepares the burst.
A copy that skips those passes, with 100 issuers and with 9: the reader is served at the first attempt.

**Cost.** A client whose certificates exceed about 4 KiB is refused. The cluster's own are far smaller. A caller with many addresses still has 16 handshakes for each.
