# More reports took a very strong fault off a late list

**Found by** a tester (a model), on real processes.

**How it showed.** After an outage, a line with p = 2e-12 was in no list, while one with 1e-8 was.

**Cause.** The first view ended the line's doubt, since no p-value was 1e-12 or less. The full view lifted it to a clear fault's level, and so out of the weak candidates.

**Fix.** A line stays in doubt for as long as it can alert in any way.

**Test.** `TestNoWayOfComingBackLosesAFault`, `TestNoAwaitedReportLiftsALineBeyondWhatWasPossible`.

**Cost.** A view that lacks reports also lists the lines that they could make candidates.
