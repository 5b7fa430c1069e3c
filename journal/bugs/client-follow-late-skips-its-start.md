# A follower that met an outage at its start skipped lists

Found by the tester of the clients.

**How it showed.** `alerts --follow --late` began some windows after the one that it had started from, and never printed a late alert.

**Cause.** Each retry asked for the latest window again. `FollowLabelled` had the same shape.

**Fix.** The follower keeps the window's number as soon as it knows it.

**Test.** `TestAnOutageAtAFollowersStartSkipsNoWindow`.

**Cost.** None.

**The tester's script** needs a changed copy. It stages a late report three windows after the cluster's start, when a set now waits for collectors that are still coming back.
With `now_window() + 9` in place of `+ 3`, it shows the bug on 4fb5333 and passes on the fix.
