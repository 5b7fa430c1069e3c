# A refused restore made old data unreadable to the build that wrote it

**Found by** the tester of the operator's tools, as a lead.

**How it showed.** `restore` on a stopped folder of 4fb5333 said to move its data away. 4fb5333 then no longer started on that data.

**Cause.** Opening the folder marked it as format 4, before the restore looked whether it was empty.

**Fix.** The restore locks the folder, looks, and only then marks it.

**Test.** `TestARefusedRestoreLeavesOldDataToTheBuildThatWroteIt`. On real processes 4fb5333 now serves after the refusal.

**Cost.** None.
