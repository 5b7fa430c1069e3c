# After an outage of both pollers, a standby waited as long again to take over

Found by a third tester of the clients.

**How it showed.** Both pollers were cut off for 80 windows. The first died soon after they were back, and a link that went down did not alert.

**Cause.** A series was overdue only after the longest of its recent gaps, and the outage was one.

**Fix.** It takes two long gaps to show a habit, and each makes the wait at most four times as long.

**Test.** `TestAReplicaTakesOverAsSoonAfterAnOutageOfBothPollers`.

**Cost.** If a poller is slowed down, its standby may take over meanwhile.
