# After a crash, partial loss read healthy (K14)

Found by the project's own audit and notes.

**How it showed.** A line began to lose probes after the last save. After most of its committee crashed, it read healthy until the loss was found again.

**Cause.** The saved counts knew nothing of the loss, and the collector did not ask the cluster.

**Fix.** After a start, a line with an active fault has no verdict until the fault is clear again or 60 polls were calm. [The measurements](../collector-crashes.md) have the detail.

**Test.** `TestAFaultThatBeganAfterTheLastSaveIsBlindUntilItIsFoundAgain`.

**Cost.** A line that was repaired meanwhile is blind for 60 to 80 probes.
