# What was left of a page rang again with older tickets

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A port's page leaves six lines to a ticket. Four more fail on it, and four on the next, and the page rings for the node. Six minutes later the port rings for its ten, though nothing has changed.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0/16-31; wait 1; repair n0/p0/22-31; wait 45; cut n0/p0-1/24-27'

**Cause,** from reading. The node's page takes only the eight new lines, and is `spent` at once by its earlier height. Its remnant then joins the old ticket, which makes ten.

**Fix.** That of [the half-repaired page](half-repaired-page-ends-while-down.md) ended this too.

**Test.** That story is in `TestPlainStoriesPass`. It failed before.
