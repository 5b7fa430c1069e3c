# The upgrade stopped a cluster that 4fb5333 had restored

**Found by** the tester of the operator's tools.

**How it showed.** A voter that had been removed, and then brought back by a restore, was refused after the upgrade. The others recovered for good, waiting for nobody, so `vouch` would not run.

**Cause.** 4fb5333 left its entry in `revoked.json`. The new build refused that voter, needed its answer, and did not name it.

**Fix.** An entry of 4fb5333 is dropped if a later restore has resumed with that aggregator as a member. Removing it again was rejected, since an upgrade would then take away voters unasked.
Also, recovery names a removed voter if that is all it waits for, so `vouch` works. That can happen if a restored cluster stops before it has committed the removal.

**Test.** `TestAnAggregatorThatAnOlderBuildRestoredStaysAVoter` and `TestARemovedVoterIsNamedIfRecoveryNeedsIt`.

**Cost.** None.
