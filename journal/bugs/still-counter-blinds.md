# An error counter with the time of its last change blinded its line

**Found by** the tester of the feeds' fixes, on real processes. Those fixes had caused it.

**How it showed.** A device repeated a count of errors with one old time. Its healthy line was blind for good, where 0.5.0 judged it.

**Cause.** Each repeat was a dropped sample, and renewed the line's mark.

**Fix.** A late sample of an error counter leaves no mark if it has the time and value of the last. Other metrics still do, since a level that stands still may be a fault's.

**Test.** `TestAnErrorCounterThatStandsStillWithItsTimeBlindsNothing`.
