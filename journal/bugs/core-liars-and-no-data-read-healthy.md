# Liars and one collector without data made a dead line healthy

**Found by** the tester of the core.

**How it showed.** Two liars of five said that all was well, and one honest collector had no data. A dead line read healthy in 46 of 46 windows.

**Cause.** A contested line was blind only if it had alerted before.

**Fix.** Every contested line that does not alert is blind. Liars alone cannot contest one, since strong and absent seats must make a majority. The audit now demands this, and excuses such a line only if some seat gave no verdict. It no longer needs to know of earlier faults, so `audit record --fresh` is gone.

**Tests.** `TestAContestedLineIsBlindEvenIfItHasNoActiveFault`, `TestLiarsBlindNoLineOnWhichEveryHonestSeatHasAVerdict`.

**Cost.** Where liars and members without a verdict together make a majority, liars can blind a healthy line. Quarantined members count as without a verdict.
