# A page ended though lines that had been silenced made ten with its rest

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines on each of three ports are cut, one port under a silence. The other two page. The silence ends, and one of those two is repaired. The page then ends, with 16 lines of the cut down.

    go test -v -run OneStory ./audit/pages -story 'silence n0/p0 30; cut n0/p0-2/0-7; wait 45; repair n0/p2'

**Cause,** from reading. Freed lines join only incidents of under ten lines, so they keep a ticket of their own. The page's remnant is judged without them.

**Fix.** [Every window groups the faults that stand](../judge-what-stands.md) and have no page, by their true onsets. A page with under ten lines left stands for none of them there.

**Test.** `TestStoriesThatOnceFailedPass` plays `silence n0/p0 30; cut n0/p0-2/0-7; wait 45; repair n0/p2`. It replaces `TestKnownIssueAPageEndsThoughLinesThatWereSilencedMakeTenWithItsRest`.
