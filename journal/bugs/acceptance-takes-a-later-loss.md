# After `accept`, a port's later loss of pings was accepted too

A tester found it on real processes: core5-accept-hides-later-loss. [The fix for collectors that were down](accepted-dead-port-keeps-its-page.md#collectors-that-were-down) had made it, and 0.7.0 does not have it.

**How it showed.** Collectors had run for under 15 minutes. A port's weaker light was accepted. Half a minute later it began to lose 8% of its pings, and got no ticket.

**Cause.** Any acceptance in a member's first 15 minutes waited for a loss, even if that member had been pinging the port and had found none.

**Fix.** Only an acceptance that comes within 15 s of the member's start waits. That is when it hears of those that it had missed.

**Test.** `TestALossThatBeginsAfterAnAcceptanceIsNotAccepted`.

**Cost.** If most of a committee restart just before a slight loss is accepted, and have yet to find it, it gets a new ticket. So it does if they were down, and reach no aggregator in their first 15 s. A second tester showed both: x1-accepted-loss-heard-late-alerts. That is `TestKnownIssueALossThatIsAcceptedJustAfterARestartAlertsAgain`. The fix stays, since a missing ticket is worse than a needless one.

**Left.** If most of them are down as a port is accepted for its light, a slight loss that begins in their first 15 minutes is still accepted.
