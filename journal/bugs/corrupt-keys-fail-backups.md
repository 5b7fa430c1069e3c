# A corrupt block of incidents or anchors failed every backup

The manual of 0.5.0 admitted it.

**How it showed.** With that block corrupt on every voter, no backup could be made, so intact history was lost too.

**Cause.** A backup could leave out items, but no keys.

**Fix.** It leaves those keys out, and names them. The restore drops the incidents that lost their row or lines, and indexes the rest again. Keys that nothing can replace, such as addresses, still fail it.

**Test.** `TestABackupNamesTheSpareKeysThatAreCorruptOnEveryVoterAndHasTheRest`, `TestIncidentsGoOnWhicheverOfTheirKeysABackupLacks`.

**Cost.** A new kind of frame in backups of format 6.
