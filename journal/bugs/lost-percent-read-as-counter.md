# A share of lost packets was read as a counter

Found by the tester of the detector's fixes. No release has it.

**How it showed.** `packets_lost_percent` went from 0 to 100, and the line read healthy in all 300 faulty windows. 0.5.0 alerted in 295.

**Cause.** The new profile `errors` matches the name, and any declared `kind: auto` was first taken for a counter. One that stands at 100 has a rate of 0.

**Fix.** A name of a share or a rate is not, just as when it is guessed.

**Test.** `TestAShareOrARateOfBadPacketsIsNoCounter`.

**Cost.** None.
