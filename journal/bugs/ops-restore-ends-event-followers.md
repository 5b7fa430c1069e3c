# Followers of events got 410 after a restore of a backup without events

**Found by** the tester of the operator's tools.

**How it showed.** `events --follow` exited, and was told that events had expired which never existed.

**Cause.** Every number below the oldest stored event was taken for expired.

**Fix.** It goes by how far the stream was trimmed.

**Test.** `TestNumbersThatARestoreSkipsHaveNotExpired`.

**Cost.** None.
