# A backlog was once decided without its wait

**Found by** the developer of the windows, in one of 16 runs of a tester's script on a very busy machine.

**How it showed.** Three voters were paused for 130 s, and one collector withheld. The backlog was final within 5 s of their return, where it should wait 10 s. That run kept no logs.

**Cause.** Not proven. By reading, a process could be paused after it had found a peer's word on the uptime fresh, and before it used it. The outage would then not count, on any aggregator.

**Fix.** One reading of the time, under the lock, serves for both.

**Test.** `TestAPeersUptimeIsNotCarriedAcrossAPause` checks the expiry. No test forces the race itself.

**Cost.** None.
