# On a full disk, each failed start used up what had been freed

**Found by** the tester of the operator's tools.

**How it showed.** A store of 1 MB had 133 tables, and could not start although all else was deleted.

**Cause.** Pebble writes tables in order to open, and removes unused ones only once it has opened.

**Fix.** A start first opens the store for reading only, and deletes the tables and manifests that it does not use. It syncs the manifest before, and deletes nothing from a store with a gap.

**Test.** `TestFailedStartsLeaveNoMoreThanOneDoes`.

**What failed on the way.** Cleaning up after the failed write was considered. A manifest that is being written at that moment may name the tables.

**Cost.** A start reads the write-ahead log twice.
