# An undone tolerance missed a fall from an accepted level (partly open)

**Found by** a tester, on real processes. [A fix](undo-reverses-accept-after.md) caused it.

**How it showed.** A tolerance went from 2 to 6 dB. A line fell by 8, which `accept_after` took, and then by 4.5 more. After the undo it read healthy.

**Cause.** The level from before the acceptance no longer counted, and none took its place.

**Fix.** A tighter tolerance tests such a gauge against its home, which is the level that was accepted.
Errors and traffic have no home. They get the older level as they did before, so an accepted line alerts once more. That seemed better than a fault that reads healthy. A full fix would save the accepted level of every series, and was not tried.

**Test.** `TestAnUndoneToleranceFindsAFallFromTheLevelThatAcceptAfterTook`, which failed without it, and `TestKnownIssueATighterToleranceTakesBackErrorsThatAcceptAfterTook`.

**Cost.** None.
