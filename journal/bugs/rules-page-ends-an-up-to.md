# A rule's page ended the `--up-to` of its port

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A splitter has paged for its rule. Work on 16 other lines of its port, under `--up-to`, then pages at once.

    go test -v -run OneStory ./audit/pages -story 'splitters; cut n0/p0/0-7; wait 1; spare n0/p0 30 42; cut n0/p0/16-31'

**Cause,** from reading. `unspareCutPorts` takes any fresh page with a quarter of a port for that port's cut, even a rule's.

**Fix.** Only a place's page takes covered lines.

**Test.** `TestStoriesThatOnceFailedPass` plays `splitters; cut n0/p0/0-7; wait 1; spare n0/p0 30 42; cut n0/p0/16-31`. It replaces `TestKnownIssueARulesPageEndsTheUpToOfItsPort`.
