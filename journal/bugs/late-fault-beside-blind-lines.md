# A fault with late alerts did not count with its port's blind lines

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines of a port are cut, and four are blind. That pages after about 6 minutes, but not while the alerts keep coming late.

    go test -v -run OneStory ./audit/pages -story 'dark n0/p0/24-27; cut n0/p0/0-7; lag 60'

**Cause,** from reading. `placeSlow` counts the lines that alert in the newest set, and late ones never do.

**Fix.** A line alerts by the last that is known of it. So one that has been undecided ever since a late alert counts wherever a prompt one would, for up to a minute.

**Test.** `TestStoriesThatOnceFailedPass` plays `dark n0/p0/24-27; cut n0/p0/0-7; lag 60`. It replaces `TestKnownIssueAFaultWhoseAlertsAreLateDoesNotCountWithBlindLines`.
