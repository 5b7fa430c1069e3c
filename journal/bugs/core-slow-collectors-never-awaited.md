# Collectors that missed one set were never waited for again

**Found by** a second tester of the core.

**How it showed.** Two sites of five were late once, and 0.2 s slow from then on. Every later set went without them, and lost its weak faults.

**Cause.** [The turnout](../turnout.md) was counted when a window became final. With no line in doubt that is at the set, so slow collectors passed for dead.

**Fix.** It is counted at the cutoff.

**Tests.** `TestCollectorsThatMissedOneSetAreStillWaitedFor`. With two slow seats of seven it passed without the fix, so it has three, and looks at the degraded lines.

**Cost.** A dead site is waited for until a cutoff has passed, even if no line is in doubt.
