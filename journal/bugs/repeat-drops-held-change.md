# A repeated write dropped a held change

**Found by** [the test of synced writes](../syncs-fixes-tested.md).

**How it showed.** A guessed time was 10 minutes behind. A link went down, and an older write was then sent again. The link read healthy once the time was known.

**Cause.** Any sample that was not early took the place of those that were held.

**Fix.** Only one that is newer than all that the series had taken does.

**Test.** `TestHeldChangesKeepTheirOrderAndOutlastARepeatedWrite`.
