# A fault that still stood was found afterwards, and then paged again

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Eight lines join a port's ticket in an outage of the cluster, while the next port loses its power. The port pages as found afterwards, and a minute later again.

    go test -v -run OneStory ./audit/pages -story 'cut n0/p0-1/8-15; wait 45; cut n0/p1/4-15; wait 1; cut n0/p1/16-23; outage 40 0; power n0/p0 0 0'

**Cause,** from reading. The first live window has the new lines wait for a power cut, so they are in no incident when their late alerts come.

**Fix.** A line that still alerts, and only waits, is not found afterwards.

**Test.** `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
