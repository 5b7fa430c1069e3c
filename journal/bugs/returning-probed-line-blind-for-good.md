# A probed line that was retired and put back stayed blind while it was faulty

Found by the test of real collectors at 0.5.0.

**How it showed.** One had a longer delay, and one died while it was retired. Both were blind for 130 windows, with no incident.

**Cause.** A probe or a delay is judged by its anchor only once the collector knows how far away it stands. It worked that out from four or more lines that were new to it, so it never did for a few.

**Fix.** If its own committee measured the anchors, and most of its own lines are calm on that metric, it stands where it did then.

**Test.** `TestAProbedLineThatReturnsToItsCollectorsIsJudgedByItsAnchors`. On real processes the two lines now alert after 24 and 14 windows of 1 s.

**Cost.** One pass over the collector's series in each window in which such a line is being checked.

**Not covered.** A few lines that come from another committee still show no place.
