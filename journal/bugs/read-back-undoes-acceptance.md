# Reading Kafka's past undid an acceptance

**Found by** the tester of the feeds' fixes, on real processes. Those fixes had caused it.

**How it showed.** A link that was accepted as down alerted again after every restart or upgrade of its collectors.

**Cause.** Each start reads the topic's past. The link's old "up" was taken to show that it is in use.

**Fix.** A sample from before an acceptance shows nothing. The series saves that time, and a new collector has it from the cluster. A series that 0.5.0 saved counts from its newest sample.

**Test.** `TestReadingBackUndoesNoAcceptance`.

**Still open.** The cluster keeps an acceptance for 7 days. A collector that gets the line later alerts, if the topic still has the "up": `TestKnownIssueANewCollectorAlertsForALinkThatWasAcceptedLongAgo`. The same goes for the dead port that a line left when it moved to another device. Anchors could carry the time.
