# A follower spun against an older cluster

Found by the tester of the clients.

**How it showed.** It printed nothing, and asked as fast as it could.

**Cause.** Any 404 was taken for the end of a long poll.

**Fix.** A 404 that comes before half of the wait is an error, which ends the follower. The client's allowance for clusters without positions is gone.

**Test.** `TestAFollowerEndsOnA404ThatDidNotWait`.

**Cost.** None.
