# A present aggregator's signature revived an expired join token

**Found by** a reviewer, in what the journal admitted.

**How it showed.** A thief with an aggregator's key certified the claim of an expired token, and an honest aggregator then pinned and renewed it.

**Cause.** A member's signature counted as proof that the token was used in time, so that a pin which a restore had lost would come back. It counted with no restore too.

**Fix.** It counts only if the token was valid at some time between a backup and its restore. The state already lists those spans.

**Test.** `TestAPresentAggregatorsSignatureRevivesNoExpiredJoinToken`, which also brings an honest collector back after two restores.

**Open.** The same thief can offer the pin as a member, or write it to the log: `TestKnownIssueAStolenAggregatorPinsTheKeyOfAnExpiredJoinToken`.
Pins could carry their claims, but a replica that catches up cannot tell when one was made, so a stolen leader would still be believed.

**Cost.** None that is known.
