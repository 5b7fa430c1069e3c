# `status` and `vouch` believed an aggregator that is no member

**Found by** the tester of the operator's tools.

**How it showed.** They said that nothing was being published, or that there was nothing to vouch for, whenever one that a restore had left out answered first.

**Cause.** The client took the first answer.

**Fix.** If that answer is from an outsider, or reaches only a minority, the client asks them all, and takes the view that reaches the most voters. An outsider's own status says that it is one.

**Test.** `TestStatusPassesOverAnAggregatorThatReachesNobody`.

**Cost.** `status` can take 1.5 s longer while most voters are down.
