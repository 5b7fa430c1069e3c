# A stop that halted the cluster was called safe

Found by the second test of mergers, with real processes.

**How it showed.** The link between two of three voters was cut. `status` called all three safe to stop. Without the leader, nothing was decided.

**Cause.** It counted the voters that followed the leader, and did not ask whether they reached each other.

**Fix.** Each aggregator says which voters it does not hear. A stop is safe if another voter reaches a majority without it, and it reaches a majority itself, which its start needs.

**Test.** `TestAStopIsSafeOnlyIfTheVotersThatItNeedsReachEachOther`.

**Cost.** Heartbeats that are over half a second late can make a stop read unsafe for a moment.
