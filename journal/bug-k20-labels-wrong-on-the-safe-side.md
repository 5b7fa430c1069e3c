# Labels were wrong on the safe side (K20)

**Found by** the project's own audit and notes.

**How it showed.** A late list said incomplete though nothing had failed, and windows that were readable in time were `deferred`.

**Cause.** Liars who reported at the cutoff displaced a known report from the leader's view. A leader judged a list by a slow commit from an earlier term.

**Fix.** [Views are compared by their seats](bug-core-liar-and-dead-owner-hide-fault.md), and only a commit since the close counts.

**Tests.** `TestLiarsAtTheCutoffMakeNoListIncomplete`, `TestASlowCommitOfAnEarlierWindowDefersNoList`.

**Why no fix is complete.** A leader whose last commit took over half of the deadline labels the window `deferred`, since the label's own commit may be as slow. If that one is quick after all, the label was too careful (`TestKnownIssueOneSlowCommitDefersAWindowThatWasOnTime`). Without the guess, steadily slow disks would give `published` records that come late.

**Cost.** None.
