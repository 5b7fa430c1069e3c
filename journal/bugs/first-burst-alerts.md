# The first harmless burst of loss alerted on a small new collector

**Found by** the project's own tests, as a known issue.

**How it showed.** Five lost probes in a row alerted on a collector with two lines.

**Cause.** Only a collector with 40 lines waited to learn the usual bursts.

**Fix.** Until it has had 20,000 probes, any collector withholds a lone burst that is too short for a clear fault.

**Test.** `TestASmallNewCollectorsFirstBurstOfLossRaisesNoAlert`.

**Cost.** In that time a dead line gives no weak alert before its ninth lost probe, which can be one window later. A harmless burst of nine still alerts, as a dead line must.
