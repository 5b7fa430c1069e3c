# A backup that lacked windows with open addenda could not be restored

**Found by** a new tester of the operator's tools, on real processes. 0.7.0 has it too.

**How it showed.** `backup` went round a corrupt block, and said which windows it lacked. `restore` then failed with "the window has expired".

**Cause.** A restore ends the addenda whose windows are lost, and looked for `ErrLost`. But a command's transaction hides gaps, so the read gave another error.

**Fix.** `Tx.WithGaps` reads as other readers do. Both places in a command that ask whether something is lost now use it.

**Test.** `TestABackupThatLacksWindowsWithOpenAddendaCanBeRestored`, which failed before.

**Cost.** None.
