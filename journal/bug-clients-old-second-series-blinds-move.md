# A former second series blinded lines after a move

A second tester of the clients found it. The heir waited for a numbered series that was no longer sent.

The fix and the cost are those of [the second series that learnt its fault](bug-clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. It has no test of its own.
