# A rule's page took lines that were put back

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Four lines are retired from a warning, which later becomes a splitter's page. They are put back, still faulty, and join that page, though they are of another splitter.

    go test -v -run OneStory ./audit/pages -story 'splitters; cut n0/p0-1/10-13; wait 45; retire n0/p0/10-13; cut n0/p0; wait 35; cut n0/p0-1/8-15; putback n0/p0'

**Cause,** from reading. `takeHeirs` does not ask whether the incident has become a rule's.

**Fix.** A rule's page takes back only the lines that have its label.

**Test.** `TestStoriesThatOnceFailedPass` plays `splitters; cut n0/p0-1/10-13; wait 45; retire n0/p0/10-13; cut n0/p0; wait 35; cut n0/p0-1/8-15; putback n0/p0`. It replaces `TestKnownIssueARulesPageTakesLinesWithoutItsLabelThatArePutBack`.
