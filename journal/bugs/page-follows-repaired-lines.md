# A page followed lines that were moved just after their repair

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Sixteen of a page's 24 lines are repaired by moving them to another node. The page then names their new port, though only the eight on the old one are down.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0/0-7; cut n0/p0/16-31; wait 1; repair n0/p0/16-31; move n0/p0/16-31'

**Cause,** from reading. `follow` counts lines that are well and have yet to leave, and the place is not looked at again when they do.

**Fix.** An incident follows the lines that are still down.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p0/0-7; cut n0/p0/16-31; wait 1; repair n0/p0/16-31; move n0/p0/16-31`. It replaces `TestKnownIssueAPageNamesThePlaceToWhichItsRepairedLinesHaveMoved`.
