# A restore soon after a burst used numbers again

**Found by** the tester of the operator's tools.

**How it showed.** After 2,000 silences in 20 s and a restore, the next silence had a number of about 1,400.

**Cause.** A restore skipped only 100 numbers for each window since the backup.

**Fix.** [The numbers follow the cluster's age in milliseconds](ops-second-restore-reuses-numbers.md). Only a cluster that gave out over 1,000 a second, on average since its start or its last restore, could outrun that.

**Test.** `TestEachRestorePassesTheNumbersOfEveryEarlierOne`, in which 2,000 numbers are used in each 5 s.

**Cost.** None of its own.
