# A line that was moved as it failed took silenced ones into a page

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A silenced port goes down in the last window before one of its lines moves elsewhere. It pages for all 32 lines.

    go test -v -run OneStory ./audit/pages -story 'silence n0/p0 60; cut n0/p0; move n0/p0/12'

**Cause,** from reading. Lines are grouped by their window's inventory, and muted by the present one. By that, the silence does not hold the whole incident.

**Fix.** An incident that opens under a silence is muted by the inventory of its window too. The moved line then gets its own ticket.

**Test.** `TestStoriesThatOnceFailedPass` plays `silence n0/p0 60; cut n0/p0; move n0/p0/12`. It replaces `TestKnownIssueALineThatIsMovedAsItFailsPagesForSilencedOnes`.
