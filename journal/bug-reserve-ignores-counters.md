# A traffic counter's reserve did not count for new collectors

Found by the tester of the moves.

**How it showed.** A dead committee was replaced while one line's `ifHCInOctets` stopped, and another's fell to a tenth. Both read healthy, and the second alerted once it was repaired. So it went with a signal named `dsl_snr`.

**Cause.** Only counters of calls or requests, and signals whose names end in a unit, were taken to be the line's own. All else could depend on who measures it.

**Fix.** Any counter is the line's own, unless it sums delays. So is anything that is named as a signal.

**Test.** `TestASuccessorHoldsCountersAndSignalsToTheirReserves`.

**Cost.** A newcomer gives no verdict on a line whose traffic is far outside its reserve's range, until that is renewed.
