# A fault that hung on a cut-off minority was lost

**Found by** the simulator, in seed 492021.

**How it showed.** Two of seven collectors were cut off, and two lied. A clear fault stayed undecided for good.

**Cause.** A list that waited for any absent seat could have been held by one liar, so it ended at the cutoff.

**Fix.** The list still ends then, and [its addendum](../addendum.md) waits until the horizon.

**Test.** `TestAFaultThatHangsOnACutOffMinorityIsInTheAddendum`, `TestAbsentSeatsDeferNoListAndLoseNoFault`.

**Cost.** That committee keeps its reports for as long.
