# After restoring an old backup, incidents went through every lost window

**Found by** a developer, from reading.

**How it showed.** In a unit test, a backup a day old cost 8,646 turns before a new fault opened its incident. Each turn reads the store and gives way to windows.

**Cause.** Windows that were abandoned were skipped, but those that a restore had lost were not.

**Fix.** They are skipped too.

**Test.** `TestTheWindowsThatAnOldBackupLosesAreNotGoneThrough`.
