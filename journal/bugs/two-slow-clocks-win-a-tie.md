# Two slow clocks of five took over the cluster's time

**Found by** a tester (a model), on real processes.

**How it showed.** One link between voters failed. Every window was then 30 s late, and said `published`.

**Cause.** With four readings, two against two, the lower middle one counted as the median.

**Fix.** While any voter that is heard agrees with the known time, only most of all the voters can move it.

**Test.** `TestWrongClocksOfAMinorityMoveNoKnownTimeWhoeverIsUnheard`.

**Cost.** A time that is wrong, and that one running voter shares, is corrected only once most of all voters are heard to differ.
