# A restore went back to the addresses in the backup

**Found by** the tester of the operator's tools.

**How it showed.** The cluster had been restored at other addresses. A second restore of the same backup then waited for voters at the first ones.

**Cause.** When the backup's members were kept, so were their addresses.

**Fix.** Each takes its address from the latest members that the folder knows of.

**Test.** `TestARestoreKeepsTheAddressesThatTheClusterMovedTo`.

**Cost.** None.
