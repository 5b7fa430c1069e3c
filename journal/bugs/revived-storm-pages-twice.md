# A storm that was revived paged twice, or was split in two

**Found by** the tester of pages. [An earlier fix](wide-relapse-pages-again.md) had caused both.

**How it showed.** Ten minutes after a storm resolved, 70 scattered lines failed. They paged under the storm's number, and a window later under a new one.
And a node of 128 slowly polled lines that failed again ended up in two critical incidents.

**Cause.** A resolved storm was revived by a 45th of its lines, and let go of them when no more came. A revived storm left behind the incidents that its first lines had opened,
and stopped taking lines once chance had put it behind its pace.

**Fix.** A resolved storm is no longer revived by so few. A recovering one is not revived once a newer incident has its place, and merges those that single lines opened meanwhile.

**What failed on the way.** The first fix merged critical incidents too, and let the pace allow for chance. The tester of the fixes showed that each could swallow a page, so both are undone
(`TestAnIncidentThatHasPagedIsNotMergedIntoAnOlderStorm`, `TestAPortThatDiesInARecoveringNodePages`). Three draws of the 240 still page again, which is a known issue. A port that kept a small storm's pace [was taken for it](slow-port-joins-recovering-node.md).

**Tests.** `TestScatteredFaultsPageAfterAResolvedStormAsTheyWouldWithout`, and `TestASmallStormThatReturnsOnSlowPollsIsOneIncident`, of whose 240 draws 40 failed.

**Cost.** A resolved storm that returns at slow polls pages once, but under a new number: `TestKnownIssueAResolvedWideOutageThatReturnsOnSlowPollsGetsANewNumber`.
Its first window is the same as that of scattered faults, and the number goes out with the first page. Only a later page could keep it, and that is the worse fault.

A second tester of the fixes showed that a revived storm also [took a port that died in the next window](revived-storm-swallows-port.md).
