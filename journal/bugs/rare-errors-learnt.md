# A tenfold rise of rare errors was learnt

**Found by** the project's own figures.

**How it showed.** At three errors a minute, over a tenth of the lines had not alerted after 2.8 hours.

**Cause.** Whenever the evidence touched zero, or three minutes were clean, the fault's minutes joined the usual rate. That raised the tolerance past the fault.

**Fix.** Minutes that showed a sign of a fault never raise the usual rate, and a lull no longer wipes the evidence. See [slow faults](../slow-faults.md).

**Test.** `TestATenfoldRiseToThreeErrorsAMinuteAlertsOnEveryLine`.

**Cost.** Such a line is blind in about an eighth of its fault, and for 10 to 17 minutes after the repair.
