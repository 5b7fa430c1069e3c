# A new rule overlooked a line that had joined an acknowledged page

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A hospital joins a page that was acknowledged before it failed. A rule for hospitals is set two minutes later, and pages nobody.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0-1/16-23; wait 1; ack; cut n0/p0/31; wait 11; hospitals'

**Cause,** from reading. `isOldNews` takes every line of a place's page to have been seen, even one that came after its last ring.

**Fix.** For 80 s after a policy is set, rules count all lines that joined a place's page after it rang. An upgrade sets no policy, so it still wakes nobody.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p0-1/16-23; wait 1; ack; cut n0/p0/31; wait 11; hospitals`. It replaces `TestKnownIssueANewRuleOverlooksALineThatJoinedAnAcknowledgedPage`.
