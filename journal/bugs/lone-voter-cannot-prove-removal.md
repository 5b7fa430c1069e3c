# The last voter could not prove a removal

**Found by** the tester of the rule that two aggregators or the root key must sign. 0.5.0 does not have it.

**How it showed.** Of two voters, one was removed. A collector and a reader with the first `ca.pem` heard the other, and still talked to a server with the removed key. That took a restore of an older backup, a merger that was down, or a removal under 0.5.0.

**Cause.** The root's notice was only in the state, and was signed only if no other member was left. The leader also stored a proof only if it was whole, so one unproved removal held back every later renewal.

**Fix.** The command signs whenever one voter is left. That voter keeps the notice in its folder, as `removed.notice`. The leader stores any proof that shows more than the last, and warns while it is short.

**Tests.** `TestTheRootKeySignsARemovalThatLeavesOneVoter`, `TestTheLastAggregatorStillProvesARemovalAfterARestore`, `TestAnUnprovedRemovalHoldsBackNoProofOfARenewal`.

**Later.** A removal over the bare API had no proof either. The leaver now signs its own removal first, once the log has the operator's request. That proves nothing until the last voter signs too. `TestALoneAggregatorProvesARemovalWithoutANotice`.

**What stays.** If the leaver was down or ran 0.5.0, only one key can sign, and any thief can claim to be alone. The same holds for the renewal of a merger that is down. Running `remove-aggregator` again mends a removal. `TestLimitARemovalThatOnlyOneKeyHasSignedIsNotBelieved`.
