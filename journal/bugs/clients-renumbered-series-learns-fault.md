# With two series under a metric, a fault that came with a changed label read as healthy

A second tester of the clients found it. The renumbered series got a metric of its own, and warmed up on the fault.
The cause, the fix and the cost are those of [the second series that learnt its fault](clients-second-series-learns-its-fault.md).

`TestAFaultUnderAChangedLabelBesideASecondSeriesIsNotHealthy` had 10 of 10 windows read healthy, and now passes.
Since [series are named by their labels](k39-second-series-untested.md), it asks for an alert in every window. At 4fb5333 the line was blind.
