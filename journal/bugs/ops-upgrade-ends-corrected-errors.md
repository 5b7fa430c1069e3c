# An upgrade ended a fault of corrected errors

Found by the tester of the operator's tools.

**How it showed.** `fec_corrected_total` ran at six times its rate, and alerted under 4fb5333. After the upgrade the line read as healthy, and its incident resolved.

**Cause.** The guessed tolerance had grown from four times to ten, so the same level passed for a repair.

**Fix.** It takes ten times to raise such an alert, but the rate must fall under four times to end one.

**Test.** `TestAFaultOfCorrectedErrorsLastsUntilTheyAreUnderFourTimesTheUsual`.

**Cost.** A repair that leaves five times the usual corrections must be accepted.
