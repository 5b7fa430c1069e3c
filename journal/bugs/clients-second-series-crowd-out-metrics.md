# Second series crowded out other metrics

A second tester of the clients found it. Each numbered series took one of the 32 places, so a link's state went untested.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. `TestSecondSeriesTakeNoPlacesFromOtherMetrics` fails with numbered series.
