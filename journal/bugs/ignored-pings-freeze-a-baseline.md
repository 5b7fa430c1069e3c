# A line that ignored pings for some hours alerted on its healthy traffic

Found by a tester of the lines, on real processes. It was a regression, from [the fix for a dead line's zeros](dead-lines-zeros-are-learnt.md).

**How it showed.** A line's traffic, calls or errors followed their daily cycle while it ignored pings. Once it answered, it alerted until the cycle came back.
A line that had never answered alerted every day, and a rise of its errors was found late.

**Cause.** While a line's probes were lost, a baseline of errors, or of a series that had ever been 0, learnt nothing.

**Fix.** Only a quiet window is left out: one at 0, or with under half the usual errors. A series that often has such windows still learns the first of each run, up to 32, so that its level is not raised.

**What failed on the way.** With only zeros left out, or under a tenth of the errors, the stray errors of a dead line were learnt, and its repair alerted.

**Test.** `TestALineThatOnlyIgnoresPingsFollowsItsDailyCycle` and `TestTheStrayErrorsOfADeadLineAreNotItsLevel`.

**Still open.** A line has up to about three errors a poll, and goes on counting a stray one while it is dead for hours. Those are learnt, and its usual errors can alert after the repair.
7d1164d did the same, and the frozen baseline did not. A line that only ignores pings, and whose errors have become rarer, gives the same samples: `TestKnownIssueADeadLinesStrayErrorsAreLearntIfItHadFew`.
