# A traffic counter's reserve did not count for new collectors

Found by the tester of the moves.

**How it showed.** A dead committee was replaced while one line's `ifHCInOctets` stopped, and another's fell to a tenth. Both read healthy, and the second alerted once it was repaired. So it went with a signal named `dsl_snr`.

**Cause.** Only counters of calls or requests, and signals whose names end in a unit, were taken to be the line's own. All else could depend on who measures it.

**Fix.** A counter that is named as traffic is the line's own, unless it is named as a prober's. So is anything that is named as a signal.

**What failed on the way.** At first every counter was, unless it was named as a delay. The tester of that fix showed that a prober's sum of round trips then stalled a replacement, or alerted.

**Test.** `TestASuccessorHoldsCountersAndSignalsToTheirReserves` and `TestASuccessorHoldsNoProbersCounterToItsReserve`.

**Cost.** A newcomer gives no verdict on a line whose traffic is far outside its reserve's range, until that is renewed.
