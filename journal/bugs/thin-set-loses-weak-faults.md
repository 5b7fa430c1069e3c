# A set that was ranked on too few reports lost weak faults

**Found by** a model that compared the tests with those of 0.4.0.

**How it showed.** Windows that closed while collectors were returning, or while all mergers were down, got only their clear faults late. And one liar could delay a deferred window's weak faults for 15 minutes.

**Cause.** A window could be ranked only once.

**Fix.** [A ranking can be extended](../when-a-late-list-ends.md#weak-faults) any number of times.

**Test.** `TestABacklogWaitsWhileCollectorsAreStillReturning` wants every fault again. `TestALiarDelaysNoWeakFaultOfAMissedWindow`, `TestAWeakFaultAlertsOnceLateOnesHaveLoweredTheThreshold`, `TestAlertsPassTheTestAfterEveryExtension`.

**Cost.** While reports are held up, lines near the threshold are undecided, in any committee.
