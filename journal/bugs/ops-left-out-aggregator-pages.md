# An aggregator that a restore left out paged for a healthy cluster

**Found by** the tester of the operator's tools.

**How it showed.** The manual says to start it, so that it passes on its revocations. A minute later it raised `QuorvetCannotPublish`.

**Cause.** Members answer only members, so its watchdog saw no window.

**Fix.** The watchdog rests while its aggregator knows that it is no member, or hears from a later restore. One that only remembers a later restore still pages, since nobody else may be running.

**Test.** `TestAnAggregatorThatARestoreLeftOutPagesNobody`.

**Cost.** None. One that missed its removal has [its own entry](removed-aggregator-pages.md).
