# A backup to a named pipe hung

Found by the tester of the recovery fixes, on the real program.

**How it showed.** After `mkfifo b`, `quorvet backup b` did not end. 0.5.0 replaced the pipe with a file.

**Cause.** Since [this fix](backup-replaces-more-history.md), each backup reads the file that it replaces.

**Fix.** A target that is not a regular file is refused before the download.

**Test.** `TestABackupReplacesOnlyARegularFile`.

**Cost.** None.
