# A fault that never alerted was learnt as normal (K6)

Found by the project's own audit and notes.

**How it showed.** On real processes, all three collectors lost their disks, and two lines fell from 20 dB to 8 before they were learnt again. Both read healthy for good.
A tenfold rise of rare errors, which takes longer to find than a move does, was lost in the same way on 2 of 8 lines that moved.

**Cause.** Only faulty and blind lines' baselines were handed over. A line that was always at 8 dB and one that fell there before the first samples give the same samples.

**Fix.** The log keeps a *reserve* of every healthy line's baselines, on which a majority of its committee agrees. Each new collector compares what it learns with that.

| choice | why |
| --- | --- |
| The heir keeps its own baseline where the two are alike | Testing against the reserve from the start would make each move to collectors with other delays or noise a source of false alerts. |
| While they differ it gives no verdict, and takes the reserve only if the others cannot judge the line | A wrong vote would help liars. A missing one does not. |
| A delay's reserve counts only for a collector that has measured that level | Liars can blind a line by silence. A newcomer that is further away would then accuse it, and make their majority. |
| A poll waits for every member | Liars who answered first could otherwise spoil the agreement, and erase the reserve. |
| It is stored by name | A line that is added again has a new id. |
| An old reserve counts as a gap does | It carries the range over which the line has drifted, and a level that it has improved from. |

**Test.** `TestAFaultThatBeginsWhileALineIsRelearntAlerts`, `TestADelayThatRisesWhileALineIsRelearntAlerts`, `TestARiseOfRareErrorsAlertsWheneverItsLineMoves` and `TestLiarsCannotChooseAReserve`.
`TestSuccessorsThatAreFurtherFromTheLinesRaiseNoAlert`, `TestSuccessorsWhosePollersReadOtherLevelsKeepTheirOwn` and `TestAnAcceptedLevelOutlivesTheLossOfEveryBaseline` hold the other side.
On real processes, the two lines alerted 8 and 9 windows after their falls.

**What failed on the way.** At first only verdicts above the cut were withheld. A weak one passed, and the line read healthy for two windows just before it alerted.
The crash test, on more seeds and without its excuses for wipes, found four more:

- A reserve was renewed only after a drift of 2%, and a tolerance within the noise allowed for no drift at all. Healthy lines then alerted for good. Now the range is renewed, and such a series may drift by a tenth.
- A reserve that came second replaced a later hand-over.
- An early hand-over kept a line from its reserve, so it stayed blind after its repair.
- Faults in the warm-up taught the tails that healthy lines collapse, which hid later faults on other lines. A series that is worse than its reserve now teaches nothing.

A restart ended the withholding until the reserve had come again, so that state is saved: `TestARestartDoesNotEndAComparisonWithAReserve`.
A tester then found [ten more](reserve-first-faults.md).

**Healthy lines.** Each story of `audit/trial` was given to 100 lines, whose heirs got a reserve that was 20 windows or two hours old, and no other collector's excuse. One random walk alerted, of over 20,000 lines.
Such a series may now drift four times as far, and none does. Spiky delays were withheld in up to 3% of the warm-up's windows.

**Cost.** A new kind of command, 880. About 0.6 KB of store and backup for a line with three metrics, before compression: an estimated 1.2 GB at full size.
Each aggregator asks up to 8 committees a window about 64 lines, and commits what has changed. Full size was not measured.
In `demo --lines 100000 --collectors 630 --per-line 21 --window 1s --windows 60 --attack mixed`, three runs each on an idle machine, the median stayed at about 92 ms.
The p99 went from 99, 94 and 96 ms to 214, 216 and 103 ms, and an aggregator's folder from 36 to 45 MB to 56 to 59 MB. Processor time did not clearly change.

**What is left.** A line has no reserve until a round has reached it, after it was first learnt or accepted. A delay that rose before any new collector measured the line cannot be told from a longer way to it. `TestKnownIssueAFaultIsLearntIfNoReserveOfItsLineCounts` shows both.
