# A new collector took harmless bursts of loss for faults (K13)

Found by the project's own trials.

**How it showed.** In its first minute, before it had learnt them.

**Cause.** The stated bursts are a quarter of a second.

**Fix.** With 100 lines or more it withholds such verdicts for up to 6 windows. The drills' healthy windows at 1e-9 went from 6 to none. A smaller collector would learn nothing in that time, so it is still open there.

**Test.** `TestANewCollectorWithholdsLossUntilItKnowsTheUsualBursts`, `TestKnownIssueASmallNewCollectorTakesABurstOfLossForAFault`.

**Cost.** A line that dies in that minute is blind until it is over. It also [taught the wrong lesson](bug-clients-early-outage-deafens.md) at first.
