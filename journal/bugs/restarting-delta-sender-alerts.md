# A sender of deltas that keeps restarting makes every line alert

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** OpenTelemetry's JavaScript SDK was killed after each first export. All 20 healthy lines alerted, in a critical incident. One restart also made a line with no traffic read healthy for a window. Cumulative sums did neither.

**Cause.** The first delta of an observed counter is the device's whole total. That of an added one was a whole poll's count, dated over half a poll. Each was taken for a rate, and the gaps were filled at it.

**Fix.** Once a series' deltas have followed on from each other, one that does not, and is off the beat by over a tenth, is treated as lost. Its sender is told in the partial success.

To restart the total instead was rejected, since a loop would hold it at zero, which is an outage. Measuring the beat from the last counted delta let every third restart through in the test, so it is measured from the last that came.

**Test.** `TestASenderThatKeepsRestartingChangesNoVerdict`.

**Cost.** A restart costs one more poll. A restart that happens to keep both the beat and the length of a poll still looks like a lost request.
