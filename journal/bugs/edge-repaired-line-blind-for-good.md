# A dead line that was repaired after an evacuation stayed blind

Found by the tester of the collector.

**How it showed.** It answered every probe for 150 windows, and its incident stayed open.

**Cause.** Only a baseline that moved counted as a repair, and a dead line has none.

**Fix.** A faulty line that was unreachable for three windows, and then answers 60 probes in a row, is healthy.

**Test.** `TestALineThatWasDeadWhenItWasMetIsHealthyOnceItAnswers`.

**Cost.** None.
