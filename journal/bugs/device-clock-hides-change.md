# A change of state that cannot be taken is lost

**Found by** the tester of the feeds' fixes, on real processes. 0.5.0 has it too.

**How it showed.** A device restarts with its clock a day behind, and sends its states. Once its clock is set, a link that went down reads healthy. So it does if another field of the point is malformed, or its time is in the wrong unit.

**Cause.** A state's samples are ordered by their times, so the change passed for one that was superseded. A malformed point never reached the test.

**Fix.** One rule: if the last sample of a state to arrive could not be taken, the state is doubted until another arrives. The doubt is saved like a change. The parsers name the series of a malformed point, so polled metrics get their mark too. A name that no good sample has had is passed over, or garbage would use up the places for metrics.

A backdated change is not simply believed, since a sender that empties its buffer newest first gives the same writes. It raises no doubt if it repeats the sample before the newest, or fills the gap between two equal ones. Taking the good fields of a bad point was rejected: a row that is cut short or badly quoted has no fields that are known to be good.

Records that are read back from Kafka come in any order. So the consumer keeps each state's last record by offset, and tells the test if an earlier one had a later date. `TestAChangeThatIsReadBackIsNotLostIfItsDevicesClockWentBack` failed in all three cases. That date is saved, which adds about 50 bytes for each state to `kafka.json`.

**Test.** `TestAChangeOfStateThatCannotBeTakenNeverLeavesItsLineHealthy` failed in all ten cases. `TestChangesThatAreRepeatedOrOvertakenBlindNothing` guards the other side, on 30 seeds.

**Cost.** A write that is overtaken by two later changes blinds its line until the state comes again.
