# An `--up-to` added pages for the blind ports of a cut node

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Two ports of a node are cut and two go blind, which is one page. With one of the blind ones under `--up-to`, there are three.

    go test -v -run OneStory ./audit/pages -story 'spare n0/p0 30 42; cut n0/p2-3; dark n0/p0-1'

**Cause,** from reading. A blind incident waits for the fault's page only if both have the same place, and one port alone is not the node.

**Still open.** Letting a blind port wait for its node's fault was tried, and undone. It hid ports that went dark minutes later. Kept to one moment, it made a plain silence add a page in the same way.

**Test.** `TestKnownIssueAnUpToAddsPagesForTheBlindPortsOfACutNode`.
