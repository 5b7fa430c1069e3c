# A few lines paged beside their place's page

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A node's blind page has 56 lines. Eight more of one port go blind, and get a second page. So do eight whose silence ends.

    go test -v -run OneStory ./audit/pages -story 'dark n0/p0-1; repair n0/p1/16-23; wait 35; dark n0/p1'

**Cause,** from reading. `wholePortIsDark` also counts the port's lines that have paged already.

**Fix.** A port that is wholly blind pages only if ten of its lines are in no page.

**Test.** `TestStoriesThatOnceFailedPass` plays `dark n0/p0-1; repair n0/p1/16-23; wait 35; dark n0/p1`. It replaces `TestKnownIssueAFewBlindLinesPageBesideTheirPlacesPage`.
