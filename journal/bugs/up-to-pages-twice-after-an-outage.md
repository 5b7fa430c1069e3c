# A fault under `--up-to` that began in an outage paged twice

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A covered port goes down in a window that the cluster misses. It pages as found afterwards, though it is still down. That page ends, and another rings when the cover does.

    go test -v -run OneStory ./audit/pages -story 'spare n0/p0 90 18; outage 1 3; cut n0/p0'

**Cause,** from reading. The lines' onset is the first live window, so `unrecorded` takes the alerts before it for another fault.

**Fix.** Late alerts move a covered line's onset back, so they are part of the fault that is still covered.

**Test.** `TestStoriesThatOnceFailedPass` plays `spare n0/p0 90 18; outage 1 3; cut n0/p0`. It replaces `TestKnownIssueAFaultUnderUpToThatBeganInAnOutagePagesTwice`.
