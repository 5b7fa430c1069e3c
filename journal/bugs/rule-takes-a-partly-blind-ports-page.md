# A rule took the page of a port that was partly blind

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A splitter is cut, and eight more lines of its port go blind. Without the rule the port pages, and with it only the splitter does. The same goes for a node whose other lines are freed from a silence: `splitters; cut n0/p0/10-13; cut n0/p1/0-7; silence n0/p0/10-13 60`.

    go test -v -run OneStory ./audit/pages -story 'splitters; cut n0/p0/0-7; wait 1; dark n0/p0/8-15'

**Cause,** from reading. A rule's lines are lent only to an incident of a fault that their place has, and only where `makeUpPage` is called. `sibling` and `rejoin` leave out rules' pages.

**Fix.** A rule's lines count for the ticket of their place, faulty or blind, and wherever standing faults are grouped.

**Test.** `TestStoriesThatOnceFailedPass` plays `splitters; cut n0/p0/0-7; wait 1; dark n0/p0/8-15`. It replaces `TestKnownIssueARuleTakesThePageOfAPortThatIsPartlyBlind`.
