# An acknowledgement of a merged incident was confirmed, and stopped no page

**Found by** the tester of the clients, by reading.

**How it showed.** An engineer was paged for incident 2, which then merged into incident 1. `ack 2` succeeded, and incident 1 went on paging.

**Cause.** The acknowledgement was stored on an incident that had ended.

**Fix.** It gets 409, which names the survivor. One that races with the merge counts as made just before it, and the survivor's `absorbed` event names its author.

**Not chosen.** Passing it on, as notes are. The survivor is wider than what the engineer saw, and a widening ends an acknowledgement.

**Test.** `TestAnAcknowledgementOfAMergedIncidentIsRefused`.

**Cost.** None.
