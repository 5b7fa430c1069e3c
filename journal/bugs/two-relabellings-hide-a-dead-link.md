# A second change of a state's labels hid a dead link

**Found by** the tester of the fixes of states, on real processes. 0.5.0 has it too.

**How it showed.** A link was up under two sets of labels in turn, and down under a third. It read healthy. In a simulation, an accepted unused port also blinded its line again when its state was sent anew.

**Cause.** Only a pair of series counted, and an acceptance held only for the sample before it.

**Fix.** Any number of series may follow one another, and an acceptance holds for the series. A link that is down under old labels and up under new ones still alerts. A second port that comes up sends the same, and `TestStatesThatDifferInAKeyStayApart` needs that to alert.

**What failed.** The old series was made unknown while it is down and its successor is up. Both repaired links were then blind in 10 of 10 windows, and no longer alerted. But a dead port whose neighbour had come up alerted in none of 3 windows, where it had in all.

**Test.** `TestAStateThatAloneChangesItsLabelsAtAnyTimeIsNotHeldUnderTheOld`, `TestAnUnusedPortStaysAcceptedWhenItsStateIsSentAgain`, `TestKnownIssueALinkThatIsRepairedUnderNewLabelsGoesOnAlerting`.

**Cost.** A third port that is added unused can blind its line as a second does.
