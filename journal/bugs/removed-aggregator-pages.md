# An aggregator that was removed while it was down paged for a healthy cluster

**Found by** the tester of pages.

**How it showed.** Its machine came back, or woke. Within 45 s it raised `QuorvetCannotPublish`, and did so for as long as it ran. That alert also hid a real outage's page.

**Cause.** The members hung up on it without a word, which looks like being cut off.

**Fix.** An aggregator that is out of contact offers its revocations to the members every 5 s. One that was removed is told so, and nothing else. It logs that, and its watchdog rests.

**Test.** `TestAnAggregatorThatMissedItsRemovalPagesNobody`.

**Cost.** One handshake with each member every 5 s, during an outage.
