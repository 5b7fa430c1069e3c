# Part of a port that went dark in a power cut never paged

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** A port loses its power, and half of its lines then go from off to blind. They do not page while the rest are off, though the manual counts them after 5 minutes. Lines that are seen well for a single window and then go dark wait the 5 minutes, though the manual counts them at once.

    go test -v -run OneStory ./audit/pages -story 'power n0/p0 0 0; wait 1; dark n0/p0/0-15; wait 60'

**Cause,** from reading. `releasePowered` lets blind lines go only once their port's power is back, or if they have had verdicts for two windows.

**Fix.** A blind line leaves its power cut once it has had a verdict since it was off, or has not been off for 5 minutes. `TestLinesThatWereOffLongAgoAreNoLostGasps` had relied on the bug, and now has undecided lines. Another helper accepted that.

The judge also demanded a prompt page for lines that were well only in a window that the cluster missed. The log cannot show that, so it no longer does. Another helper checked that change too.

**Test.** `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
