# `apply --wait` fails after another operator's change

**Found by** a tester of the fixes.

**How it showed.** It exited 1 although all of its change was in effect, if another change meanwhile retired one more line, or replaced another collector in a fleet with no spare.
So it did if it was suspended while its change took effect and [a later one was cancelled](ops-wait-misses-epochs.md).

**Cause.** Its last check was a dry run of both its lists against the newest epoch. Any refusal failed it, and so did any line that the list would add.

**Fix.** With `list_lines`, a plan names every line that it changes, and every line that a change under way was to. The wait fails only if one of those differs from its file.
Without the second list, it would succeed after saving a line from one change and losing it to the next.
The list of collectors is no longer sent again: the new ones are checked by name, and one that is leaving cannot be listed back.

**Test.** `TestAWaitFailsOnlyIfOneOfItsOwnLinesDiffers` and `TestAPlanListsEveryLineThatItOrAnEarlierChangeAlters`.
On real processes, it now exits 0 if another line is retired, or one is added after it retired 150. It still exits 1 if one of its lines is brought back or lost.

**Cost.** A new field in the API, which an older aggregator refuses: upgrade the cluster before you use `apply --lines --wait`. The answer grows with the lines that change.

**Still open.** The cancel: `TestKnownIssueAWaitThatSleepsThroughALaterCancelFails`. No fix was tried. Left to try: each window's summary names its epoch, which shows whether one took effect.
