# Reading Kafka's past undid an acceptance

**Found by** the tester of the feeds' fixes, on real processes. Those fixes had caused it.

**How it showed.** A link that was accepted as down alerted again after every restart or upgrade of its collectors.

**Cause.** Each start reads the topic's past. The link's old "up" was taken to show that it is in use.

**Fix.** A sample from before an acceptance shows nothing. The series saves that time, and a new collector has it from the cluster. A series that 0.5.0 saved counts from its newest sample.

**Test.** `TestReadingBackUndoesNoAcceptance`.

**After 7 days** the cluster has forgotten an acceptance. So a record that shows the link down before then counts as one: `TestANewCollectorDoesNotAlertForALinkThatWasAcceptedLongAgo`, which failed before. A link that was never accepted still alerts by its anchor.
