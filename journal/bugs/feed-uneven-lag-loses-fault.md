# Feeds that lagged unevenly lost a fault, or its ticket

Cases: `feed-uneven-lag-loses-fault` and `feed-jittery-lag-holds-ticket`. A tester found them during this round. Both were new since 0.7.0.

**How it showed.** With feeds 10, 30 and 50 s behind, a fault of 80 s never alerted. With feeds that were late in eight windows of nine, a dead line alerted twice, and got no ticket.

**Cause.** A member whose feed had fallen behind alerted in two windows, and was then blind until it had been late for 12 in a row. Members did so at different times, so they had no majority.

**Fix.** That rule is withdrawn. A fault that is shorter than the differences in lag was lost even without it, so [it is now repeated](../one-window-for-a-late-fault.md) until the cluster alerts.

**Tests.** `TestAShortFaultAlertsHoweverLateEachMemberGetsIt` and `TestAFaultInThePollersBacklogsAlertsThoughTheMembersReturnOneByOne`.
`TestAnAlertDoesNotOutlastItsFaultBehindAPollerThatFallsAWindowBehind` pinned the old rule. Its successors are `TestAFaultAlertsThroughoutBehindAPollerThatFallsAWindowBehind` and `TestKnownIssueAnAlertOutlastsItsFaultByItsFeedsLag`.

**Cost.** An alert outlasts its repair by its feed's lag, as in 0.7.0.
