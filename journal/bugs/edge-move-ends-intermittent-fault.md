# A move ended some intermittent faults

Found by the tester of the collector.

**How it showed.** Of 30 lines that were 8 dB down for part of each cycle, 3 to 11 never alerted after a move.

**Cause.** A baseline that was handed over in a good spell was not alerting. The heir took a level within five tolerances of it for drift.

**Fix.** An inherited baseline adopts a level within one tolerance only. A fault that keeps coming back is handed over as alerting.

**Test.** `TestAnHeirKeepsAFaultThatWasHandedOverInAGoodSpell`.

**Cost.** A stored baseline must be fresher, so it is [renewed more often](stale-spare-baseline-alerts.md).
