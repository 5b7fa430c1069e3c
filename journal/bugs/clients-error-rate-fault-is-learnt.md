# A rise of rare errors alerted, and was then learnt

Found by a second tester of the clients and connectors.

**How it showed.** At seven times their usual errors, 4 or 5 of 30 lines alerted and later read as healthy.

**Cause.** A chance lull passed for a repair. The usual rate was then learnt from the fault.

**Fix.** Once a rate has alerted, a repair needs twice the evidence, against a lower rate. Until then nothing is learnt, and the line alerts or is blind.

**Test.** `TestARiseOfRareErrorsIsNotLearntInALull`.

**Cost.** After such a repair a line is blind for about as long as three or four of its usual errors take. `errors-rare` at 1 s holds 2,028 of 2,149 windows, up from 1,930.
