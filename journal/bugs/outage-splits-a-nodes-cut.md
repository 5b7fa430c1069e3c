# An outage of the cluster split a node's cut

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines of a port fail, and under four minutes later eight of the next, as the cluster goes out for two minutes. Without the outage the node pages. With it, it never does. A silence with `--up-to` that is made just after an outage also covers lines that failed in it.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p2/8-15; wait 22; cut n0/p1/16-23; outage 12 3'

**Cause,** from reading. A fault that still stands gets the first live window as its onset. Its late alerts do not move that back.

**Fix.** Late alerts move the onsets of a place's ticket back. [Every window groups the faults that stand](../judge-what-stands.md) and have no page, by their true onsets.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p2/8-15; wait 22; cut n0/p1/16-23; outage 12 3`. It replaces `TestKnownIssueAnOutageOfTheClusterSplitsANodesCut`.
