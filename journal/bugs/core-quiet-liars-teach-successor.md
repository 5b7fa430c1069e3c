# Liars who left out reports taught a new collector a fault

Found by the tester of the core, in the fix for [an earlier bug](edge-liars-and-replacement-hide-fault.md).

**How it showed.** Two of five collectors hid a fall from 20 dB to 2, two reported it, and the fifth started on an empty disk. The liars sent no report in two windows of every four. The line then read healthy for good.

**Cause.** A learner abstained while the merge called the line contested, and for good after three such answers in a row. The liars' reports were part of the merge, so they chose the answers.
The same mechanism [withheld outages](core-flooder-silences-honest-outage.md) and [outlived a quarantine](core-quarantined-flooder-leaves-blind.md).

**Fix.** Nothing is merged or counted. While a collector learns a line that others knew first, it does not pass the line if any of them accuses it.
An accusation stands until its maker passes the line or is excluded. So an honest member's word depends on nobody else's. `collector/dispute.go` lists the four ways to stop being a learner.

| choice | why |
| --- | --- |
| Every learner asks, also about lines that are not blind | One with a verdict from a link passes the line at once. With the liars, it then keeps the line from being blind. |
| No answer counts as an accusation | A lost question must not settle anything. |
| Only the absence of an accuser must be final | A report that is slow has come by the cutoff. |
| The log keeps which lines have ever been judged | In a new cluster nobody knows more than a learner. One flooder would otherwise blind its committee's lines for good. |
| Accusers have encrypted aliases | A liar must not learn who the honest members of its committee are. |
| An aggregator borrows reports | It has none of most other committees, from which lines move. |

**What cannot hold together.** Take a committee of three with one accuser, one member who passes, and a learner with no reserve. Either the accuser is honest and the line faulty, or it floods and the line is healthy.
The learner gets the same samples and reports in both cases. So if liars cannot end its doubt, a flooder can prolong it. The line is blind until the flooder stops or is quarantined.
The same holds in any committee in which the members who pass the line from experience are no majority: all of those could be liars. A reserve tells the two apart, and so ends the doubt.
Other lines do not: a flooder that accuses a whole port gives the reports of an honest witness to that port's fault. So `TestKnownIssueAFlooderBlindsALineThatNeedsALearnersVote` has no fix that keeps liars from hiding faults.

A line that no majority has ever judged is the other way round. If accusations counted there, any flooder would blind every new line, and would never be outvoted and named.
They do not count, so a fault that only a minority ever saw begin is learnt as normal. That is [K6](k6-fault-learnt-in-warm-up.md).

**Test.** `TestNoStrategyOfLiarsTeachesALearnerAFault` draws the liars' strategies from a seed: they hide, abstain, fall silent or flood, in spells, together or line by line.
It has committees of 3, 5, 7 and 21 with a lost disk, and of 3 and 5 with a replacement or a move. `TestNoStrategyOfLiarsBlindsANewCluster` holds the other side. `QUORVET_LIAR_SEEDS` tries more seeds.
See also `TestAFaultThatBeginsInALearnersWarmUpIsNotHiddenForGood` and `TestAnAccusationOutlivesARestartAndEndsWithItsGround`.

**What failed on the way.** Collectors that had all accused a line and then lost their disks each waited for the others to pass it. A learner now remembers only accusations that are later than its start and its own last one.
A link has no bad direction, so the first test for "cannot be a repair" withheld its outage. The property test found that.

**Cost.** A learner sends one question every 4 windows, and gives no healthy verdict before the first answer. Its answer takes one committee's last reports, or several during a move.
Each window checks one bit a line, and the store keeps those bits. Full size was not measured.
After most of a committee has lost its disks, a flooder blinds its lines for about 52 windows, or until its quarantine if they have no reserve.

**What is left.** A fault that begins in a learner's warm-up can read healthy until its next answer, if it has verdicts from another metric and liars hide the fault: `TestKnownIssueAFaultThatLiarsHideInALearnersWarmUpReadsHealthyAtFirst`.
A learner sends its report when the accuser does, so it cannot know in the first window. To hold back all its verdicts until it is warm would blind lines that a link or a probe can judge, after each loss of disks.
To ask in every window would only shorten the gap, at four times the questions.

A fault that liars hide on a line with no reserve is learnt once its witnesses have lost their disks or are retired: `TestKnownIssueAFaultThatLiarsHideIsLearntOnceItsWitnessesAreGone`.
Take five members, of which two accuse a line and then act as if they had lost their disks, and two pass it. Either pair may be the liars, and a learner gets the same samples and reports in both cases.
If the log kept such an accusation, two liars could blind any line for good whenever one honest member learns it, and retiring them would not help.
