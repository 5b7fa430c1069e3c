# A move forgot causes that were sent once

**Found by** a tester, as `edge-move-forgets-cause`.

**How it showed.** Fifteen lines that had hung up paged as faults when their committee changed.

**Cause.** Nothing handed a cause over.

**Fix.** While a line is off on such a word, its anchors say so. A new collector believes that until it sees the line alive, unless the line has an active fault. A line that is off holds up no move.

**Test.** `TestALineThatHasHungUpStaysOffThroughAMove`.

**Cost.** Such a line's anchors are written as it goes off and comes back. Its day begins again with each move. One that already had a fault alerts again after the move.
