# After a crash, a link that was down read healthy if its poller had a gap at the last save

Found by a tester of the clients and connectors.

**How it showed.** A link's poller missed three polls, and the collectors saved meanwhile. It came back and found the link down. The collectors crashed before their next save. The line then read healthy until the next poll.

**Cause.** A recheck did not await a metric that had stopped in the saved baselines, since it might never come.

**Fix.** It awaits such a metric for four of its polls, and asks the cluster which metric the fault is in. If it is that one, the wait has no end but a sample.

**Test.** `TestAMetricThatHadStoppedAtTheLastSaveIsAwaited`.

**Cost.** After a restart, a repaired line with an active fault and a metric that has stopped is blind for four of that metric's polls.
