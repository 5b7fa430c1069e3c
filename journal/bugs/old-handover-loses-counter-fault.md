# A counter's fault was lost in a hand-over from 4fb5333

Found by the tester of the moves.

**How it showed.** Old collectors were replaced by new ones while a line's `ifHCInUcastPkts` had stopped. It then read healthy.

**Cause.** Old collectors do not say whether a baseline is a counter's. The name does not either, so the heir tested its first totals against a rate, which spoilt the baseline.

**Fix.** The heir takes such a baseline only after the series' own warm-up, which settles its kind.

**Test.** `TestACountersFaultIsHandedOverWithoutItsUnits`.

**Cost.** After lost disks, such a line is blind for that warm-up. A move waits for it anyway.
