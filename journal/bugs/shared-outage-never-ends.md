# A shared address's outage never ended, so the next paged nobody

Found by the test of the fixes to the inventory.

**How it showed.** Twelve probed lines shared an address. It fell silent, was acknowledged, and answered again. The incident stayed open and acknowledged through a second outage. In 0.5.0 it reopened unacknowledged.

**Cause.** [An answer left those lines blind](shared-address-vouches-for-all.md), and being blind is not being well.

**Fix.** Answers count while the cluster holds a fault that began at the shared address. Then the lines are blind again. A fault that a line brought to the address is not ended by them.
Undoing the earlier fix would have made a dead modem there read healthy for good.

**Test.** `TestAnswersEndASharedOutageButNoOlderFault`.

**Cost.** After each such outage, a dead modem there reads healthy for about 32 windows. Then the lines open a new incident for having no data.

**Later.** A collector knew where a fault began [only while it ran](restart-ends-fault-at-shared-address.md).

**Open.** That cost is `TestKnownIssueTheEndOfASharedOutageVouchesForEveryLine`. Leaving those lines blind is the attempt that failed above: a second outage paged nobody.
