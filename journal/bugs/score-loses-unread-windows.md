# The score called clear faults lost that it had only failed to read

Found by a model that [tested the fixes for size](../size-fixes-tested.md).

**How it showed.** A starved run's score had 35,897 clear faults lost and hidden. Every one was in its window's set or late list.

**Cause.** The readers gave up on one window's set, and on another's blind lines. The score took both for empty.

**Fix.** After the run it reads those again, and any late list that was open. Such faults count as overdue, so the run still fails. The full-size run was not repeated with this.

**Test.** `TestAWindowThatNoReaderGotInTimeIsMissingButLosesNoFault`.
