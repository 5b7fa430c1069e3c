# An incident that had come back once never paged again

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** A node rebooted. Two ports then died and were acknowledged. When the whole node died, nobody was paged.

**Cause.** Only lines that an incident had never had were news. The pause needed for a return grew with each relapse, past what the tracker remembers.

**Fix.** The pause is fixed, and any later outage ends an acknowledgement. See [the decision](../acknowledgements-cover-one-outage.md).

**Test.** `TestEveryOutagePagesWhateverWasAcknowledgedAndEveryAcknowledgementEndsThePage`, `TestAPlaceThatKeepsFlappingOnSlowPollsPagesForEachOutage`.

**Cost.** A place that fails ten times pages ten times, and not twice.
