# The keys in memory grew without a bound

**Found by** the tester of [the fix](corrupt-settings-fail-every-backup.md) that caused it, by reading. It was shown in a test of the log, and not on the real programs.

**How it showed.** A replica held every byte that was stored under a mirrored key. Those include all open late lists, all addenda until they expire, and a large change's pieces.

**Cause.** Only a start had a bound. It cut in the order of the keys, so many addenda would also have left out the settings.

**Fix.** Each table's values take 16 MiB at most. Of the rest only the names are kept.

**Test.** `TestATableThatGrowsTakesBoundedMemoryAndCrowdsOutNoOther` fails without the bound.

**Cost.** Values past the bound are as exposed as in 0.5.0, which is **open**: `TestKnownIssueACorruptBlockOfManyLateListsOnEveryVoterFailsEveryBackup`. A backup would have to spare them, and a restore make them answer 410. That was not tried.
