# `--wait` misjudged a later `apply`, in both directions

**Found by** the tester of the operator's tools.

**How it showed.** `admin replace --wait` and `apply --collectors --wait` exited 0 although a later list had dropped their new collector.
`apply --lines --wait` exited 1 if it retired a line, and a later list kept all of that and added another.

**Cause.** The last check looked only for collectors that could still be enrolled, and a dropped one never can. It compared the retired lines by their counts.

**Fix.** Every change that enrols ends with a dry run that removes its new collectors, which is refused if one has gone. Retired lines are compared by name.

**Test.** `TestAWaitFailsIfALaterChangeDroppedItsNewCollector` and `TestAWaitFailsOnlyIfOneOfItsOwnLinesDiffers`.

A plan named only 100 lines, so beyond that the wait still failed. That was [mended later](ops-wait-fails-after-other-change.md).

**Cost.** One more dry run.
