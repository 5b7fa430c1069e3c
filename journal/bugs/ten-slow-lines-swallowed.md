# Ten slowly polled lines paged nobody within an old outage

**Found by** a developer, from reading.

**How it showed.** Half a node had been dead for 25 minutes. Ten or eleven lines of another of its ports failed, with polls 5 minutes apart. Alone they page. Here they joined the old incident.

**Cause.** A fault counts as new if its line was seen well for 6 windows before it. Only 32 windows are remembered, so the first lines had stopped counting by the time the last was polled.

**Fix.** For the oldest onsets, the windows that are still remembered will do, down to two.

**Test.** `TestTenSlowlyPolledLinesPageWithinAnOldOutage`.

**Cost.** An old fault that reads healthy for two to five windows after a long blindness can page again.
