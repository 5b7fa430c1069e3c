# A new rule overlooked a line that had joined an acknowledged page

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A hospital joins a page that was acknowledged before it failed. A rule for hospitals is set two minutes later, and pages nobody.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0-1/16-23; wait 1; ack; cut n0/p0/31; wait 11; hospitals'

**Cause,** from reading. `isOldNews` takes every line of a place's page to have been seen, even one that came after its last ring.

**Still open.** A fix has not been tried. Count as seen only the lines that the page had when it rang or was acknowledged.

**Test.** `TestKnownIssueANewRuleOverlooksALineThatJoinedAnAcknowledgedPage`.
