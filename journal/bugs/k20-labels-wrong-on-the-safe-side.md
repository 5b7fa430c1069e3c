# Labels were wrong on the safe side (K20)

**Found by** the project's own audit and notes.

**How it showed.** A late list said incomplete though nothing had failed, and windows that were readable in time were `deferred`.

**Cause.** Liars who reported at the cutoff displaced a known report from the leader's view. A leader judged a list by a slow commit from an earlier term.

**Fix.** [Views are compared by their seats](core-liar-and-dead-owner-hide-fault.md), and only a commit since the close counts.

**Tests.** `TestLiarsAtTheCutoffDeferNoList`, `TestASlowCommitOfAnEarlierWindowDefersNoList`.

**One slow commit.** A leader whose last commit had taken over half of the deadline still chose `deferred`, since the label's own might be as slow. Without that guess, steadily slow disks would give `published` records that come late.
It now measures in place of guessing. It commits a `Noop`, or a late list once more, until one is quick enough or the deadline has passed. So `deferred` is always true.
`TestNothingThatWasReadableInTimeIsDeferred` shows that, and `TestPublishedMeansReadableByTheDeadline` the other side.

**Cost.** If the disks stay that slow, the `deferred` label comes one commit later. The log has one new kind of command.
