# One aggregator with an old key ended every follower

Found by the tester of the clients.

**How it showed.** An aggregator that had been down during a rekey answered 401 at once, so it won every race.

**Cause.** The client took any 4xx for the cluster's answer, though `token.key` is a file on one machine.

**Fix.** A 401, or a path that is unknown, counts only once most of the client's aggregators have given it. Until then it is one replica's failure. `status` names an aggregator whose key differs.

**Test.** `TestOnlyMostAggregatorsCanRefuseATokenOrAPath` and `TestStatusNamesAnAggregatorThatMissedARekey`.

**Cost.** A bad token is tried on three of five aggregators. While most are down, it reads as an outage, with the refusals among the reasons.
