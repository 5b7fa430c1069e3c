# After a very long outage, new faults waited for minutes

**Found by** the tester of the core.

**How it showed.** After 150 days without aggregators, a new clear fault had no incident for 100 s.

**Cause.** The tracker took each abandoned window, and committed at every 30th.

**Fix.** After 32 abandoned windows in a row it remembers nothing else, so it goes straight to the last of the run.

**Tests.** `TestALongOutageHoldsUpNoNewFault`, which counts the commits.
