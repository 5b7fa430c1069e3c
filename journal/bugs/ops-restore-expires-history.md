# A restore deleted the windows that it had just restored

**Found by** the tester of the operator's tools.

**How it showed.** A retention was lifted after a backup. The restore brought it back, and every restored window answered 410.

**Cause.** The retention counts back from the newest window, so the lost windows used it up.

**Fix.** A restore lifts the retention, and says so.

**Test.** `TestARestoreDeletesNoWindowThatItBringsBack`.

**What failed on the way.** Leaving the lost windows out of the count was considered. It still deletes one restored window for each new one, under a limit that the operator may have lifted.

**Cost.** The operator sets the retention again after a restore.
