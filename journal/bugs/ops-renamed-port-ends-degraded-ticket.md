# ops-renamed-port-ends-degraded-ticket

**Found by** a tester of the operator's tools.

**How it showed.** A port's light was 1 dB low, and its committee was evacuated. Renaming the port then resolved its ticket within 15 s.

**Cause.** A collector called any place repaired that was not among the pools of its last report, taking it for one with too few lines. The leader asks under the new name before collectors have reported under it. Reading showed two more mistakes of that kind. A pool kept its record of watching by its name, so a port that took a watched port's name was vouched for. And a fall that had just been inherited was left out of the next hand-over until its port had been polled.

**Fix.** A collector vouches for an untested place only if its wiring lists that place. A pool's record follows most of its lines, whatever they are called (`forerunner`). So a renamed port also needs no new warm-up.

**Tests.** `TestACollectorVouchesForNoPlaceThatItDoesNotKnow`, and the seeded `TestOnlyAWatchOverAPortsOwnLinesVouchesForIt`.

**Cost.** One more map entry for each port and node, at each report.
