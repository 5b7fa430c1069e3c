# Work that outlasted its silence in an outage of the cluster paged nobody

**Found by** a tester, on real processes. 0.5.0 paged for it.

**How it showed.** A node stayed down for 22 windows after its silence, and was repaired before the cluster was back. It had no page and no ticket.

**Cause.** The page waited for the missed windows' alerts only while the incident was open. It began to recover before they came.

**Fix.** A silenced incident that is recovering pages if such a window shows its lines faulty after their silence, unless another incident stands for them.
Alerts that come after it has resolved still raise nothing, since a resolved incident has no page.

**Test.** `TestWorkThatEndsInAnOutageOfTheClusterPagesIfItOutlastedItsSilence`, and for the rest `TestKnownIssueWorkThatOutlastedItsSilenceDoesNotPageOnceItIsResolved`.

**Cost.** The leader looks at such an incident in each window of its recovery.
