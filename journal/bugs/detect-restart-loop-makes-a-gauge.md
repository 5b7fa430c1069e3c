# After a restart loop, a counter was a gauge for good

Found by the tester of the collector's test.

**How it showed.** A device restarted every 30 s for ten minutes. Its `ifInOctets` then alerted for good.

**Cause.** Each restart counted as a fall, and a gauge was never reconsidered.

**Fix.** A counter that has risen 24 times and then halves has restarted, and its falls do not count until it has risen as long again. A supposed gauge that rises 24 times in a row among counters is one.

**Test.** `TestARestartLoopMakesNoGauge`, `TestACounterThatWasTakenForAGaugeIsCorrected`.

**On the way.** Counting a halving among counters as a restart cured the case. It did not cure a restart before every poll, a lone line, or a loop at the start.

**Cost.** A gauge with a counter's name and no peers is taken for a counter after 48 rises in a row.
