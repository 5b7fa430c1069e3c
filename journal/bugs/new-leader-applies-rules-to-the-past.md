# A new leader paged by a new rule for a repaired fault

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A splitter is repaired, and a rule for splitters is set 40 s later. A new leader pages for it, and the old one would not have.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0/0-7; wait 2; repair n0/p0; wait 4; splitters; failover'

**Cause,** from reading. A new leader goes again through the windows since the last change, with the policy as it is now.

**Fix.** The leader commits how far it has come as soon as the policy changes. One that fails within that commit can still leave those windows to be judged again.

**Test.** `TestStoriesThatOnceFailedPass` plays `cut n0/p0/0-7; wait 2; repair n0/p0; wait 4; splitters; failover`. It replaces `TestKnownIssueANewLeaderPagesByANewRuleForARepairedFault`.
