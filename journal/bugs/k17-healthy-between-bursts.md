# Loss in long bursts read as healthy between them (K17)

Found by the project's own trials.

**How it showed.** At 15% loss in bursts of 10 s, a tenth of a line's windows read as healthy after its first alert.

**Cause.** One threshold ended the alert and began health. It must be short, since every alert after a repair is a false one.

**Fix.** There are now two. The alert ends as before. The line is then blind until a CUSUM has odds of e^10 for a repair against the fault's own pauses (`detect/weigh_lull.go`). No p-value changes.

These are of 50 lines, in 1,000 windows from each one's first alert, and then after a repair:

| loss | healthy before | healthy now | windows that alert after the repair | and then are blind |
| --- | --- | --- | --- | --- |
| 15% in bursts of 10 s | 10.2% | 1.5% | 18 | 28 |
| 17% in bursts of 5 s | 3.3% | 0.2% | 7 | 12 |
| 17% in bursts of 20 s | 48% | 5.3% | 13 | 67 |
| 15% at random | 0.8% | 0.2% | 3 | 2 |
| 20% at random, one poll a window | 2.0% | 0.1% | 17 | 22 |

**Test.** `TestALineIsNotHealthyBetweenItsBurstsOfLoss`, `TestTheDoubtAfterLossEndsOnALineThatLosesAllThatItMay`.

**On the way.** Starting the doubt afresh at every alert let one stray loss blind a repaired line again. So did three lost probes a minute after an outage.

**Cost.** 20 bytes a count. The incident of a line with partial loss resolves later, by the last column.

**Still open.** The first outage and the pause after it are, sample for sample, an outage that was repaired, which the manual calls healthy in the next window.
A line that has only outages keeps that rule, and alerts for each: `TestKnownIssueLossInLongBurstsReadsHealthyBetweenThem`, which now has such a line.

The alert after a repair stays too. At 20% loss, n answers in a row have a chance of 0.8^n, and they are all that a repair shows.
Ending the alert after 2 would drop 64% of the fault's windows, and after 8, 17%. After the present 20 or so it drops about 1%. No test can do better on both: `TestKnownIssueAnAlertForPartialLossOutlastsItsRepair`.
