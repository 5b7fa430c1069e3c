# A backup replaced one with more history

Found by reading the code, and then shown by the test.

**How it showed.** Monday's backup was restored, and the next backup overwrote Tuesday's.

**Cause.** The older file was kept only if the new one had gaps.

**Fix.** It is kept unless the new one descends from it and has no further gap. If the new one cannot be installed, the older gets its name back.

**Test.** `TestABackupIncludesOnlyThoseOfItsOwnPast`.

**Cost.** Each backup reads the file that it replaces.
