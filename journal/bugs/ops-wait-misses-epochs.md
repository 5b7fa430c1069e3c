# `--wait` missed a cancel or a restore that another change followed

**Found by** the tester of the fixes. The developer found the restore and the false failure.

**How it showed.** `admin remove --wait` exited 0 with its collector still seated, if a cancel and another change came between two of its questions.
So it did if a restore and another change did, since that change got the same epoch number. And it exited 1 if its change had taken effect, and the next was cancelled.

**Cause.** It judged its own change by the latest epoch alone.

**Fix.** The state already keeps every epoch that was staged. `/v1/changes/{epoch}` says why, and the wait reads each from its own onwards.
It succeeds once one with no step left is in effect, and fails at a cancel before that. It reads its last epoch again each time, to see a restore.

**Test.** `TestAWaitSeesACancelThatAnotherChangeFollows`, `TestACancelFailsAWaitOnlyIfItsChangeHadStepsLeft` and `TestAWaitTellsItsEpochsFromThoseOfARestoredCluster`.
On real processes, with the waiting command paused meanwhile, four cases gave the wrong exit code before and the right one after. A wait still succeeds across a restore that keeps its change.

**What was rejected.** A dry run at the end cannot show whether a rotation was done. A mark in each epoch would change a stored format.

**What is left.** The stored epochs do not say which took effect. A wait that sleeps from before its change's start until a later change has started, or a cancel of it, may still report that cancel.

**Cost.** One more request for each question, and a new path in the API. An aggregator decodes an epoch that the wait has missed.
