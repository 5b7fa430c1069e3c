# A healthy line alerted for good after a gap

Found by the tester of the collector.

**How it showed.** After a gap the margin was 25 dB for eight windows. Its usual 20 was then a clear fault.

**Cause.** The median of five windows after a silence became the baseline, also in the good direction.

**Fix.** Rules 3 and 4 of [the rules for baselines](../detection-baseline-rules.md).

**Test.** `TestALineThatIsBackAtItsOldLevelIsHealthy`, `TestAHealthyOrRepairedLineReadsHealthy`.

**On the way.** The property test found the same with errors: a fall to a sixth was within the tolerance, so it was learnt at once, and its end was not. An improvement is now tolerated only if its end would be.

**Cost.** A relapse to the level that a line had when it was added is missed until the better level has lasted as long, or a day.
