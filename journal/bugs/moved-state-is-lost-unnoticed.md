# A state that is lost in an added partition goes unnoticed

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** The topic grew, and a node moved. Its next change of state expired unread, and the dead link read healthy.

**Cause.** Only lines that had already had a state in that partition were forgotten.

**Fix.** A line is spared only if its states are known to be elsewhere. They must have been seen there since the topic last grew, and not among other samples such as the lossy partition has too. Its other partitions get a floor, so that reading back does not undo this.

**Test.** `TestAStateIsUnknownIfRecordsAreLostWhereItsKeyMayHaveMoved`.

**Cost.** After the topic has grown, a loss in any followed partition blinds each line whose state has not come since.
