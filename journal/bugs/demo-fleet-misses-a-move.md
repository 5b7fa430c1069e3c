# The demo's fleet lost clear faults if it heard late of a move

Found by a model that [tested the fixes for size](../size-fixes-tested.md), in the logs of an earlier run.

**How it showed.** With `--source p-values`, the fleet was cut off for 32 s while a move began. Its reports on those windows were refused for good, and 55 clear faults never alerted.
Real collectors lost none in the same cut.

**Cause.** A real collector makes a report again once it hears that the window is in another epoch. A simulated one did not.

**Fix.** It does, within a window. **Test.** `TestAMemberThatHearsLateOfAMoveReportsAgain`.

**Cost.** `--log-sent` has both reports, as it does for real collectors.
