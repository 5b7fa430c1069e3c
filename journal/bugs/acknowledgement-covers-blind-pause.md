# An acknowledgement covers the next outage of a place that keeps failing (open)

**Found by** a random story. After its third repair, a port read blind for about 55 windows, as it was too early to say.

**Cause.** A blind line never leaves its incident, so its next failure is no new outage. Nor does it count as repaired when a silence ends.

**Fix.** None. Taking every return from blindness for an outage would ring all acknowledged faults after a poller's restart. The tracker needs to know why a line is blind.

**Test.** `TestKnownIssueAnAcknowledgementCoversTheNextOutageOfLinesThatWereBlindBetween`.
