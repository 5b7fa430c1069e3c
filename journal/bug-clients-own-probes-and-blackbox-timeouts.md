# Two lost probes opened an incident

A second tester of the clients found it. Blackbox's durations became a numbered series, in which timeouts counted as delays.

The fix and the cost are those of [the second series that learnt its fault](bug-clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. Each line still alerted for one window, with no incident. It has no test of its own.
