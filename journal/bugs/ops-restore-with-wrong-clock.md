# With one wrong clock, an earlier restore beat a later one

**Found by** the tester of the operator's tools.

**How it showed.** Monday's backup was restored on a machine whose clock was ahead, and then Tuesday's on another. Monday's won in silence. With a clock that was behind, numbers were used twice.

**Cause.** A lineage, and the new numbers, came from the clock of the one machine that restored.

**Fix.** The numbers are now [set by the cluster's time](ops-second-restore-reuses-numbers.md). Two restores on stopped machines have no order but their clocks'. So a restore is never given up for one of an older backup: that voter shows as `superseded`, the cluster waits for it, and its log asks the operator to choose.

**Test.** `TestARestoreOfANewerBackupIsNotGivenUpForAnOlder` and `TestEachRestorePassesTheNumbersOfEveryEarlierOne`.

**What failed on the way.** Letting the newer backup win by itself would need a new lineage, drawn on the word of two suspect disks. The tester's script expects that, so its first form now ends with no result, and no wrong answer.

**Cost.** One more step if two voters are restored from different backups, the older last.
