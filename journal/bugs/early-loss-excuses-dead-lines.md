# Loss in a new collector's first minutes made dead lines read as healthy

Found by a developer, while [narrowing another bug](k13-new-collector-bursts.md).

**How it showed.** At a poll in 10 s, a twentieth of a new collector's lines lost 30% for some minutes. A line that died afterwards read as healthy for 16 windows of 1,000 lines, and 21 of 300. The usual is 3.

**Cause.** A lossy line looks like a healthy one until its second burst. A young collector needs few lines to believe that bursts are usual.

**Fix.** The usual bursts are unsure if they would not be believed once as many lines are taken off as have had too many bursts. A line whose burst only they excuse is blind. No p-value changes.

**Test.** `TestADeadLineIsNotHealthyForBurstsThatLossyLinesMayHaveTaught`.

**On the way.** Not believing unsure bursts at all made the dead line alert in its fourth window. But beside lossy lines, false alerts on harmless long bursts rose from 59 to 117, and from 60 to 223.
The first bursts of the two kinds of line are the same samples, so the verdict has to wait.

**Cost.** The alert still comes as late as it did.
