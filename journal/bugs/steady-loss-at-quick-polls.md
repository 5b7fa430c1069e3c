# Steady loss of 60% read as healthy at eight polls a second

Found by a second tester, as a lead.

**How it showed.** `percent_packet_loss` stayed at 60, and its p-value at 1.

**Cause.** At that pace a healthy burst goes on with a chance of 0.62. A poll that was 0.6 bad was then no surprise, however long it lasted.

**Fix.** Where polls are closer than a burst is long, one that lost half of its probes counts as wholly bad.

**Test.** `TestSteadyLossAlertsAtAnyPaceOfPolls`.

**Cost.** None at the usual paces.
