# A merger that missed the replacement of every voter never came back

Found by the second test of mergers, with real processes.

**How it showed.** One merger was off and one unplugged while three voters were replaced. Both then dialled the old addresses for good, and refused the new voters as strangers.

**Cause.** A merger learnt of voters only from one that it knew.

**Fix.** Every 5 s the leader swaps revocations with each merger that it does not hear, and names the replicas. That exchange already works between aggregators that do not know each other. A merger takes the list only while it follows nobody.

**Test.** `TestAMergerThatMissedTheReplacementOfEveryVoterComesBack`.

**Cost.** The key of a removed aggregator can misdirect a merger that missed the removal, until the leader's next call. Before, that also took a removed voter's address.
