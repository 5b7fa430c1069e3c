# A crash in a save made a collector trust a line that it never learnt (L11)

Found by the code reviewer, and shown by the tester of the collector.

**How it showed.** Killed between the two files of a save, a collector learnt a later fault as normal.

**Cause.** The new doubts were paired with the old baselines.

**Fix.** The doubts name their baselines by checksum, and also hold the doubts of the file that is being replaced. A start takes those that match. With none, every line is in doubt.

**Test.** `TestACrashBetweenTheFilesOfASaveEndsNoDoubt`, `TestACrashBetweenTheFilesOfASaveRaisesNoDoubt` and `TestTheDoubtsOfVersion1StillHold`.

**Cost.** `doubts.json` is version 2, and up to twice as large.
