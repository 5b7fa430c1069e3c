# A line whose traffic stops reads healthy if its delta is left out

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** OpenTelemetry's JavaScript SDK left out the idle counter of a line with no traffic. The line read healthy by its light and its errors.

**Cause.** A line's only series of a metric was missed only if it had been alerting.

**Fix.** A sum of deltas is missed too, unless only its rises are bad. For errors, a delta of zero would have been healthy.

**Test.** `TestALineIsBlindWithoutItsDeltasIfZeroWouldBeAFault`.

**Cost.** A line whose delta sum is dropped on purpose is blind until you accept it or ignore the metric, or no line has had that for a day.
