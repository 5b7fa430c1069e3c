# An incident kept the old name of its place

**Found by** the tester who followed up users' reports.

**How it showed.** After a node was renamed, no silence could cover its open incident. A silence on the old name hid lines that had moved away.

**Cause.** The scope's names were copied once, and silences were compared with those.

**Fix.** Silences [go by the lines](report-silenced-neighbours-page.md). At a new epoch, an open incident takes the narrowest place that holds its lines.

**Tests.** `TestAnIncidentFollowsItsLinesToAnotherPlace`, `TestASilenceGoesByThePresentInventory`.
