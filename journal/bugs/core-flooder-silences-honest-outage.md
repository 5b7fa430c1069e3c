# Flooders and one slow collector made honest ones withhold outages

Found by the tester of the core.

**How it showed.** In a new cluster two of five collectors flooded, and an honest one reported 0.6 s late. Of 24 links that were down for one window, 20 to 24 never alerted.

**Cause.** A report that was only on its way counted as no verdict, so every flooded line was disputed, and its learners became unsure. An unsure line's first outlier was withheld as a possible repair, even a link that was down.

**Fix.** [One rule](core-quiet-liars-teach-successor.md) replaces the disputes. A missing report makes no dispute, and a line that was never judged has none.
No doubt or dispute withholds a clear fault that needs no baseline, or that is in a metric's only bad direction.

**Test.** `TestNoStrategyOfLiarsBlindsANewCluster`, and the outages in `TestAFloodBlindsALearnerOnlyUntilItsQuarantine` and `TestNoStrategyOfLiarsTeachesALearnerAFault`.
