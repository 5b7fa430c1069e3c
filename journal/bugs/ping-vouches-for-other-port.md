# A ping showed a dead line healthy, once its IP address went to a line with another port

**Found by** the tester of collectors.

**How it showed.** A dead line had `10.9.1.2:7547`. Another was given `10.9.1.2:443`. With `--probe icmp` the first read healthy, and its incident resolved.

**Cause.** Two ports were two addresses, but a ping has no port. The lines may have different committees, so a collector cannot see the clash itself.

**Fix.** The cluster marks every line whose IP address another line was given no earlier, and assignments list them under `shared_ip`. Pings can show such a line dead, but not healthy. Probes by TCP are unchanged.

**Tests.** `TestAPingVouchesOnlyForTheLineWithTheLatestLease`, `TestAPingVouchesForNoPortOfAGateway`, `TestOnlyAPingIsBlindToPorts`.

**Cost.** Lines behind one gateway are blind if they are pinged. A poller's pings are known by their metrics' names, so one that sends nothing but `probe_success` is taken to use the port.
