# The old program took a newer backup, and the next upgrade stopped every aggregator

**Found by** the tester of the operator's tools.

**How it showed.** 341c992 restored a backup of 4fb5333. After the next upgrade, each aggregator exited at the first late alert, at every start.

**Cause.** The state had gained streams and fields under the same format version. The old program kept the streams, and dropped the fields that say where they end.

**Fix.** Data folders and backups have version 2, which both older programs refuse. A folder of version 1 is marked when it is opened. A state that has already lost those fields gets them back from the streams when it is loaded.

**Test.** `TestWhatThisBuildHasWrittenIsNotLabelledVersion1` and `TestLateListsGoOnAfterAnOlderBuildDroppedTheirPlace`.

**Cost.** Going back needs the backup from before the upgrade, as the manual always said.
