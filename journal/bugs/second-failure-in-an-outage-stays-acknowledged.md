# A second failure in an outage of the cluster stays acknowledged

**Found by** a tester, on real processes. 0.5.0 has it too. It is open.

**How it showed.** An acknowledged node was repaired, and died again 35 windows later, all while the cluster was down. Its ticket stayed open, and nobody was paged for it. With the cluster up, it paged.

**Cause.** The tracker hears of the faults in missed windows, but never that a line was well in one.

**Not fixed.** Two ways were weighed, and neither was built. To end every acknowledgement after a long outage, as a restore does, pages for each fault that simply lasted.
To take a gap in the late alerts for a repair does the same whenever collectors or pollers were down too. The late lists would have to name the lines that passed.

**Test.** `TestKnownIssueASecondFailureInAnOutageOfTheClusterStaysAcknowledged`.
