# Attenuation in whole numbers rose from 20 to 31 unseen

Found by the tester of the collector.

**How it showed.** The line read as healthy for good. In tenths it alerted.

**Cause.** Any whole number with no known direction was taken for a count of calls.

**Fix.** It is none if its name is that of a measurement, or if it hardly moves on most lines.

**Test.** `TestAWholeNumberThatIsNoCountHasTheUsualTolerance`.

**Cost.** A whole number that moves, and whose name says nothing, may still rise by 10.
