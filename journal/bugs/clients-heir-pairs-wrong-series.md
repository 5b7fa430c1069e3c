# An heir gave a baseline to the wrong series

A second tester of the clients found it. Numbered series were paired by their levels, so a fault could read as healthy after a move.

The fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md): numbered series are undone.

The script of the case now passes. `TestAnHeirGivesEachBaselineToItsOwnSeries` holds it for [series that are named by their labels](k39-second-series-untested.md).
