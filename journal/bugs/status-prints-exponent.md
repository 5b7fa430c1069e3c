# A chance of 100% was printed as 1e+02%

Found by the tester of the core.

**How it showed.** `status` and a change's plan printed it so.

**Cause.** Two significant digits.

**Fix.** It is printed as 100%.

**Test.** `TestACertainCaptureIsAHundredPercent`.

**Cost.** None.
