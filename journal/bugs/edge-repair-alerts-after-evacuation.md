# After an evacuation, a repair alerted for good

Found by the tester of the collector.

**How it showed.** A line's power fell from 5 dBm to -1, and its committee was evacuated. Back at 5, it was a clear fault.

**Cause.** For a metric that is bad both ways, any move that did not halve the distance to the median line was taken for a worse fault.

**Fix.** Such a move is reported only if the line lay far beyond all others, and went further. Coming to lie among them counts as a repair. Any other move leaves the line blind.

**Test.** `TestARepairIsNoAlertWhereverTheOtherLinesAre`.

**Cost.** A line whose healthy level is unlike every other stays blind until it is accepted: see [K38](k38-blind-without-baselines.md).
