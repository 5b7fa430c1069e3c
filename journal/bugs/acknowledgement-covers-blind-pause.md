# An acknowledgement covered the next outage of a place that kept failing

**Found by** a random story. After its third repair, a port read blind for about 55 windows, as it was too early to say.

**Cause.** A blind line never leaves its incident, so its next failure is no new outage. Nor does it count as repaired when a silence ends.

**Fix.** When a page's lines go blind, the leader asks the collectors of three of them why. If most say that they work, their next failure is another outage.
Taking every return from blindness for one would ring all acknowledged faults after a poller's restart. Finished work still pages while its lines are blind.

**Test.** `TestAFailureAfterBlindnessEndsAnAcknowledgementOnlyIfTheLinesHadWorked`, `TestFinishedWorkDoesNotPageIfItBouncedItsLinesThreeTimes`.

**Cost.** If those collectors do not answer, tracking waits once for up to a second. Collectors of 0.5.0 give no such answer.
