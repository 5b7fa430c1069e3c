# A page ended though its repaired half had failed again

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines on each of two ports are cut, and their node pages. One port works for 90 s and fails again. The page ends under eight minutes after it rang, with all 16 lines down, and none follows.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0-1/0-7; wait 1; repair n0/p1/0-7; wait 8; cut n0/p1/0-7'

**Cause,** from reading. With half of its lines gone the incident is `spent`, so `takeBack` does not return the others to it. `handOverRemnants` then regroups only the lines that it holds.

**Still open.** A fix has not been tried. Regroup a remnant together with the warnings of its place.

**Test.** `TestKnownIssueAPageEndsThoughItsRepairedHalfHasFailedAgain`.
