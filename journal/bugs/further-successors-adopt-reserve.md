# One lucky sample held a healthy line to another collector's delay

Found by the tester of the moves.

**How it showed.** Successors were up to 10 ms further from 200 lines. One to six of those that were about 3 ms further were blind, or alerted, for good.

**Cause.** A first sample that was low by chance showed that the reserve fitted. The line's true level then counted as a departure from it.

**Fix.** A collector that has not measured the reserve itself needs a departure of twice the allowance. If over a tenth of its new lines are unlike theirs, the level must also have doubled.

**Test.** `TestOneSampleThatFitsAReserveHoldsNoLineToAnothersDelay`.

**Cost.** A smaller rise of a delay is learnt if it begins in a successor's warm-up, and the old collectors do not find it.
