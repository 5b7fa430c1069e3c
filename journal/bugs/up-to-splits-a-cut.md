# A cut that was partly under `--up-to` never paged

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight covered lines are cut with eight of another port. The manual says that this pages when the `--up-to` has passed. It gets two tickets, unless it has 5% of the node. A plain silence does page.

    go test -v -run OneStory ./audit/pages -story 'spare n0/p0 90 42; cut n0/p0-1/16-23; wait 60'

**Cause,** from reading. Covered lines count as if they had gone down when their cover ended, and the others are no longer young then. `rejoin` runs only for plain silences.

**Fix.** A line whose cover ends gets its true onset in its ticket. [Every window groups the faults that stand](../judge-what-stands.md) and have no page, by their true onsets.

**Test.** `TestStoriesThatOnceFailedPass` plays `spare n0/p0 90 42; cut n0/p0-1/16-23; wait 60`. It replaces `TestKnownIssueACutThatIsPartlyUnderUpToNeverPages`.
