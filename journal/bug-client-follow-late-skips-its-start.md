# A follower that met an outage at its start skipped lists

Found by the tester of the clients.

**How it showed.** `alerts --follow --late` began some windows after the one that it had started from, and never printed a late alert.

**Cause.** Each retry asked for the latest window again. `FollowLabelled` had the same shape.

**Fix.** The follower keeps the window's number as soon as it knows it.

**Test.** `TestAnOutageAtAFollowersStartSkipsNoWindow`.

**Cost.** None.
