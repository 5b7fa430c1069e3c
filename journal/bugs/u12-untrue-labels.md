# Exports and silences had untrue labels (U12)

Found by the tester of the console.

**How it showed.** The command line's CSV left `+4930123456` to be read as a number. A silence of port 1 was listed as "1". One that was called off ended before it began.

**Cause.** Anything that parsed as a number went unguarded. A path drops the levels that are not named.

**Fix.** A leading plus is guarded. A place that leaves out a wider level names its levels. A silence that never began ends at its start.

**Test.** `TestASilenceIsListedTruly` and `TestPastSilencesShowBehindManyInForceAndAreLabelledTruly`.

**Cost.** None.
