# A failover left a repaired line blind

A second tester of the clients found it. A standby that had once differed became a numbered series, and never took over.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. `TestAStandbyThatDiffersForAWhileChangesNothingAndStillTakesOver` fails with numbered series.
