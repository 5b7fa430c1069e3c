# A rule that was removed under a silence paged after it

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A splitter fails under a silence, and its rule is removed. It rings for that rule when the silence ends, though it had never been firing.

    go test -v -run OneStory ./audit/pages -story 'splitters; cut n0/p0/0-7; silence n0/p0 12; wait 1; norules'

**Cause,** from reading. The muted incident stays critical, and `callsFor` asks only whether all its lines are still down.

**Fix.** A muted rule's page is judged by the rules as they are at its release.

**Test.** `TestStoriesThatOnceFailedPass` plays `splitters; cut n0/p0/0-7; silence n0/p0 12; wait 1; norules`. It replaces `TestKnownIssueARuleThatIsRemovedUnderASilencePagesAfterIt`.
