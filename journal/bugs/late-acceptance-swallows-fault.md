# An acceptance that was heard late accepted a later fault too

**Found by** the tester of the collectors.

**How it showed.** The collectors were cut off. A line was accepted, and then its margin fell by 14 dB. Once they were back it read healthy for good.

**Cause.** The acceptance reset whatever alerted when it arrived.

**Fix.** It is applied as of its own time. A series that was well after that is left alone, and one that has moved again takes the earlier level as its baseline.

**Test.** `TestALateAcceptanceIsOfTheLevelAtItsTime`.

**Cost.** None. Errors or loss that were accepted, and grew worse since, are still accepted whole.
