# Waking from suspend lost the missed windows

**Found by** a second tester of the core.

**How it showed.** The aggregators slept for 30 s. Windows that had closed over 10 s before the waking were all blind, and their lists said that they were complete.

**Cause.** The cluster's time allowed for the sleep. The uptime went by the monotonic clock, which had stood still, so it saw no outage.

**Fix.** Any jump of the cluster's time by over 3 s starts the uptime again. For a cutoff after that, no peer's longer uptime is believed, since that peer may have yet to jump.

**Tests.** `TestAJumpOfTheClustersTimeLosesNoWindow`.

**Cost.** None.
