# A repeated `apply --collectors` made no folders

**Found by** reading the code.

**How it showed.** The first command was committed, and its answer lost. The second found nothing to enrol and succeeded, so the new collectors had seats and no credentials. `enrol` and `replace` were alike.

**Cause.** The folders were made from the names in the answer.

**Fix.** They are made first, from a dry run, and removed if the change is refused. Making every folder that is missing was rejected: most have been moved to their machines, and would get second keys.

**Test.** `TestANewCollectorHasItsFolderThoughTheAnswerWasLost`. On real processes, the command was killed between the commit and its answer.

**Cost.** A change that lists collectors is sent and planned twice.
