# After a crash, a repaired counter alerted again

Found by a third tester of the clients.

**How it showed.** Collectors saved during a fault in an error counter, and crashed after its repair. At their start the lines alerted, and the incident opened again.

**Cause.** A counter's first sample after a gap gives no rate. Its last verdict was then renewed, as it is when a counter restarts, however old it was.

**Fix.** A verdict that had lapsed is not renewed. That goes for a healthy one too.

**Test.** `TestACountersOldVerdictDoesNotComeBackAfterAGap`.

**Cost.** After a gap of over eight polls, a line that has only counters is blind for one poll more.
