# Half the fleet silent held a window to its cutoff (K34)

**Found by** the project's own audit and notes.

**How it showed.** With 20 of 33 collectors silent, every window took 10.1 s.

**Cause.** [The same](core-held-up-while-most-report.md) as when most report.

**Fix.** The same. The first windows now take under 3 s, and later ones under 0.5 s.

**Tests.** `TestADeadSiteHoldsNoWindowWhateverItsSize`.

**What is left.** If over four fifths fall silent at once, windows wait for the cutoff until the turnout is known (`TestKnownIssueTheSuddenSilenceOfNearlyAllCollectorsHoldsAWindowToItsCutoff`).

**Why no fix is complete.** So few reports look the same as the liars' arriving ahead of a slow network's honest ones. A rule that stops there loses that network's weak faults, and blinds its lines, in a set that can never be changed.

We tried going on after 2 s if any committee has a view, which liars alone cannot give it. The known issue then took 2.8 s.
But a run that is the same until 9 s, when the rest report, lost 19 of 20 faults and had 950 of 1,000 lines blind. `TestOneQuickCommitteeDoesNotEndTheWaitForASlowFleet` keeps that run.

**Cost.** None.
