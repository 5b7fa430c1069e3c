# Lines that joined an old page did not count for their node

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A port's page is acknowledged. Eight more of its lines fail, and a window later eight of another port. Those 16 page nobody.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0/16-31; wait 45; ack; cut n0/p0/8-15; wait 1; cut n0/p2/8-15'

**Cause,** from reading. A page that takes a few lines moves its `Settles` on to that window, so they are no longer loose in the next.

**Fix.** A page stands for lines that join it later only if they are enough for a page. Fewer stay loose.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p0/16-31; wait 45; ack; cut n0/p0/8-15; wait 1; cut n0/p2/8-15`. It replaces `TestKnownIssueLinesThatJoinAnOldPageDoNotCountForTheirNode`.
