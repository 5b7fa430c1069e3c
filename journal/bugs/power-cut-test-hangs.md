# The test of power cuts hung on a busy machine

**Found by** a run of CI under load.

**How it showed.** `TestStoreSurvivesAPowerCutAtEveryOperation` ran into the limit of 10 minutes, once.

**Cause.** Pebble's file system in memory takes a read lock twice in `ReuseForWrite`, `Link` and `Lock`. A clone that asks for the write lock in between blocks both. Simulated clusters clone live disks in the same way. The product does not use that file system.

**Fix.** All such disks come from `memdisk`, which keeps a clone apart from those operations.

**Test.** `TestThePowerCanBeCutDuringAnyOperation`, which hangs on Pebble's own.
