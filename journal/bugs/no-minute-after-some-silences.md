# Some work paged within the minute after its silence

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight silenced lines and eight others are down. They page as the silence ends, though the work is done 10 s later. So do lines that failed under a silence and had no incident by its end: they had just gone blind, were under `--up-to` as well, or their alerts were late or in an outage.

    go test -v -run OneStory ./audit/pages -story 'silence n0/p0 30; cut n0/p0-1/8-15; wait 31; repair n0/p0'

**Cause,** from reading. The minute belongs to a muted incident, and not to a line. `rejoin` and `place` do not know of it.

**Fix.** The minute belongs to the line. It counts for nothing until then, and afterwards only if it is still down.

**Test.** `TestStoriesThatOnceFailedPass` plays `silence n0/p0 30; cut n0/p0-1/8-15; wait 31; repair n0/p0`. It replaces `TestKnownIssueSomeWorkPagesWithinTheMinuteAfterItsSilence`.
