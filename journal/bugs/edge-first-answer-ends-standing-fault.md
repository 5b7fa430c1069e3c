# Correcting a line's address ended its fault on another metric

Found by the tester of the collector.

**How it showed.** A margin of 5 dB had alerted for 70 windows. After the line's first answered ping it read as healthy.

**Cause.** A first answer dropped every baseline of the line.

**Fix.** `series.wake`, under rule 5 of [the rules for baselines](../detection-baseline-rules.md). It keeps a baseline that was alerting, or that had a live line's noise and has not moved.

**Test.** `TestAFirstAnswerEndsNoFault`, `TestAFirstAnswerKeepsTheBaselineOfALiveLine`.

**Cost.** A metric that is bad both ways, and leaves a dead line's reading other than 0 or -40 dBm some windows before the first answer, alerts until it is accepted.
