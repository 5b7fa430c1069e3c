# A committee that was cut off lost its faults

**Found by** a tester (a model), on real processes. The manual admitted three more forms.

**How it showed.** A committee came back 36 s after an outage. Its faults were missing from 27 windows, whose lists said `complete: true`. So were those of one that stayed away for over a minute, or that reached no merger while the voters did.

**Cause.** A list outlasted its cutoff only for a cause that the leader knew: an outage, a restore, or mergers that had failed or left. It knew the last only in memory.

**Fix.** [One rule](../when-a-late-list-ends.md) goes by the seats that are silent, whatever the cause.

**Test.** `TestNoWayOfComingBackLosesAFault`, `TestCollectorsThatReachNoMergerLoseNoFault`, and the acts `committee`, `slow-return` and `no-merger` of the simulator.

**Cost.** While a committee is dead, every late list is deferred until the horizon. No alert waits for that.
