# A rule overlooked a brief fault whose alert was late

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A hospital is down for a window, and its alert comes one window late. It pages nobody, though it does if the alert is on time.

    go test -v -run OneStory ./audit/pages -story 'hospitals; late 2; cut n0/p0/0; wait 1; repair n0/p0/0'

**Cause,** from reading. An alert that is under a minute late is placed as a live one, and not as found afterwards. Rules count an incident's lines only if they alert in the newest window.

**Fix.** A rule counts the lines of late alerts that have just come, as a place does.

**Test.** `TestStoriesThatOnceFailedPass` plays `hospitals; late 2; cut n0/p0/0; wait 1; repair n0/p0/0`. It replaces `TestKnownIssueARuleOverlooksABriefFaultWhoseAlertIsLate`.
