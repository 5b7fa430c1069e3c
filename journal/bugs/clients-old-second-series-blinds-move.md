# A former second series blinded lines after a move

A second tester of the clients found it. The heir waited for a numbered series that was no longer sent.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. `TestASecondSeriesThatHasStoppedDoesNotBlindAnHeir` holds it for [series that are named by their labels](k39-second-series-untested.md).
