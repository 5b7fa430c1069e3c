# `ticket_after` changed which small cuts paged

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Four lines on each of three ports fail together with 12 lines elsewhere. With `ticket_after` their node pages a window later. Without it, it never does, which is the worse answer.

    go test -v -run OneStory ./audit/pages -story 'hold 60; cut n0/p0-2/10-13; cut n4/p0-1/16-21'

**Cause,** from reading. The 12 elsewhere make the others look like chance in their first window. Held lines are grouped again in the next, and lines that have got tickets are not, unless another line fails.

**Fix.** [Every window groups the faults that stand](../judge-what-stands.md) and have no page, by their true onsets. Held lines and those with tickets count alike.

**Test.** `TestStoriesThatOnceFailedPass` plays `hold 60; cut n0/p0-2/10-13; cut n4/p0-1/16-21`. It replaces `TestKnownIssueTicketAfterChangesWhichSmallCutsPage`.
