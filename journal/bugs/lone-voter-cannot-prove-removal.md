# The last voter could not prove a removal

**Found by** the tester of the rule that two aggregators or the root key must sign. 0.5.0 does not have it.

**How it showed.** Of two voters, one was removed. A collector and a reader with the first `ca.pem` heard the other, and still talked to a server with the removed key. That took a restore of an older backup, a merger that was down, or a removal under 0.5.0.

**Cause.** The root's notice was only in the state, and was signed only if no other member was left. The leader also stored a proof only if it was whole, so one unproved removal held back every later renewal.

**Fix.** The command signs whenever one voter is left. That voter keeps the notice in its folder, as `removed.notice`. The leader stores any proof that shows more than the last, and warns while it is short.

**Tests.** `TestTheRootKeySignsARemovalThatLeavesOneVoter`, `TestTheLastAggregatorStillProvesARemovalAfterARestore`, `TestAnUnprovedRemovalHoldsBackNoProofOfARenewal`.

**Open.** An aggregator that runs alone has no proof of what the root key never signed: a removal by 0.5.0 or the bare API, or the renewal of another that is down. Running `remove-aggregator` again mends the first two. To believe a lone aggregator would bring back the worse bug, since any thief can claim to be alone. `TestKnownIssueALoneAggregatorCannotProveARemovalWithoutANotice`.
