# A move with other labels learnt a fault, or never saw a repair

Both were known issues of 0.5.0.

**How it showed.** With a new `instance` label, a fall of 20 dB during a move read healthy. With a new `ifIndex`, a repaired line stayed blind.

**Cause.** An anchor went only to the series with its labels. One with no series was let off by any new series, or if it was blamed, by none.

**Fix.** What is left over is paired in the order of the levels, and checked as usual. A pairing is a guess, so it raises no alert.
Pairing the nearest first would name the wrong series when one falls to another's level.

**Tests.** `TestAMoveLearnsNoFaultInSeriesWithOtherLabels`, `TestAFaultWhoseLabelsChangeInAMoveEndsWithItsRepair`, `TestARenumberedLineIsHealthyOnlyOnceItIsRepaired`.

**Cost.** A line that gets a poorer interface just as its committee dies is blind until you accept it.

**The first fix had a hole.** A pairing lapses in a window that is not calm, so such windows did not restart the count of calm ones: `TestAFaultThatComesAndGoesDoesNotEndWithItsLabels`.
