# A subscription that kept reconnecting blinded its lines

**Found by** the third tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** A device sent its states anew at each of ten reconnections. Once it was calm, its lines went blind for good, and a dead link stopped alerting.

**Cause.** Eight repeats, each within 15 minutes of the last, made a state a polled one. It then counted as stopped.

**Fix.** A repeat counts only if its gap is within an eighth of the gap before.

**Test.** `TestAStateThatIsRepeatedAtNoSteadyPaceStillHolds`.

**Cost.** An uneven poller takes more polls to be known as one. Eight reconnections on a beat still look like a poll that stops, and many uneven ones can by chance.
