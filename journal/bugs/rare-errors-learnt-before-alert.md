# A rise of rare errors was learnt before it alerted

Found by the review of [a rise that was learnt after it alerted](clients-error-rate-fault-is-learnt.md).

**How it showed.** After an hour at six times their errors, half of the lines read as healthy.

**Cause.** The test bet on nine times the usual rate, against three, so at six its evidence grew slowly. Until there was some, the usual rate followed the fault.

**Fix.** A second bet is on five times. The p-value allows for both, which costs the first 5%. Windows wait to be learnt until a third sum, of five times against two, is back at zero.
A repair is sought against the fault's own rate.

| of 90 lines with an error in 20 s, healthy after 400 windows at | 4 times | 5 | 6 | 7 | 10 |
| --- | --- | --- | --- | --- | --- |
| Before | 90 | 84 | 43 | 10 | 0 |
| With the second bet, and no learning from an evidence of 3 | 79 | 30 | 3 | 0 | 0 |
| With the wait, and the repair's rate | 66 | 11 | 0 | 0 | 0 |

At 2 and 2.8 times, none alerted.

**Test.** `TestSixTimesTheUsualErrorsAreNotLearntBeforeTheyAlert`, `TestUpToThreeTimesTheUsualErrorsAreHealthy`.

**Cost.** 20 bytes a series. A slight fault's alert ends up to twice as slowly after its repair.

**Still open.** Three times is healthy, and the usual rate may rest on a few dozen errors, so four or five times can hardly be told from it: `TestKnownIssueASlightRiseOfRareErrorsIsMissed`.

No valid test does much better. Take a line with 100 errors in its healthy past, and then four times that rate for good. A healthy line gives the same samples if its true rate is a third higher, and has risen three times.
It then expected 133 errors, and has 100 or fewer with a chance of 2e-3. No length of fault makes the p-value smaller than that. At five times the bound is 2e-8, and at six 4e-15, which is about where the test begins to find them all.
