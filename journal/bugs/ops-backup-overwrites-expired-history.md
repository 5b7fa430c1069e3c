# A backup overwrote the only copy of expired windows

**Found by** a tester of 0.7.0, as the case `ops-backup-overwrites-expired-history`.

**How it showed.** After the retention was shortened, the next backup under the same name replaced the last one that had the old windows.

**Cause.** The comparison of two backups left out whatever had expired in between.

**Fix.** It now reads each file's oldest and latest window. The older file goes only if the new one lacks nothing, or just what the older one's own retention would have expired by now. If the older file holds more than its retention, that length counts, since a slip may have come just before it.

**Test.** `TestABackupIncludesAnOlderOneOnlyIfASteadyRetentionExplainsWhatItLacks`.

**Cost.** One more file is kept each time the retention is shortened.
