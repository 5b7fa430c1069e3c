# An addendum ended while an aggregator held the report that it needed

**Found by** a new tester of the core, on real processes. 0.7.0 has it too.

**How it showed.** One member had reported a fault and then lost its disk, one had been down, and one was cut off. The addendum ended after a minute, and the fault was lost.

**Cause.** The first member now said that it had no report. That outweighed the copies that two voters held, since they made no view by themselves.

**Fix.** A report that any holder has told of counts as obtainable.

**Test.** `TestAMissedWindowWaitsForASeatThatWouldJoinAReportAtHand`, which failed before.

**Cost.** None.
