# A refusal passed for a sign that a collector's links worked

**Found by** `audit simulate`, seed 1073005.

**How it showed.** With seven aggregators, one owner of a committee was down and another was not heard. The third had lost the leader, and sent its collectors away just after a close. The committee was blind in that set.

**Cause.** A collector dials further aggregators if none of its own has sent anything 1.5 s after a report. The refusal that ended one link counted, so it stayed with the two that were useless.

**Fix.** A refusal does not count, like a request. One that leaves the link open is followed by a Status, which does.
That alone did not cure the seed. The collector's one urgent dial went back to the aggregator that had sent it away, and its others were spare ones, which wait for the set. That dial now goes to another.

**Test.** `TestACollectorThatIsSentAwayStillLooksPastItsSilentOwners`.

**Cost.** None.
