# An open transaction hid a dead link

**Found by** the tester of feeds, on real processes.

**How it showed.** Another producer stalled in a transaction, in the partition of a node's states. A link read healthy for all 45 s of its outage.

**Cause.** A held partition counted as read to its end for a minute.

**Fix.** It is behind at once, unless its last two holds lasted as long, up to 20 s.

**Test.** `TestATransactionThatStaysOpenCountsAsLag`, which had asserted the minute, and `TestAProducerThatAlwaysHasATransactionOpenBlindsNothing`.

**Cost.** Transactions of over 20 s blind their lines for the rest of each. An outage that is over when the hold ends shows as blindness, and raises no alert.
