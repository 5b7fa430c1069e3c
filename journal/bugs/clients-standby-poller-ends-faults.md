# A failing standby poller ended faults

A second tester of the clients found it. The standby became a numbered series, whose first answer dropped the line's baselines.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. `TestAStandbyThatDiffersForAWhileChangesNothingAndStillTakesOver` fails with numbered series.
