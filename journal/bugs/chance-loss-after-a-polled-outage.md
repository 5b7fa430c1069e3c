# One lost poll brought back a repaired outage

**Found by** the scoreboard, on the seed 31413 beside ten framers, and [traced later](../four-false-incidents.md).

**How it showed.** A line that each member's poller pings every 5 minutes was repaired. One member lost one ping within the next three polls, and gave p = 6e-18 for up to 25 minutes.

**Cause.** An outage's evidence faded only at the third answer. A loss before that met all of it, and was learnt as the fault's usual pause, through which it then stood. A later loss still met what a repair keeps, and gave p = 2e-6.

**Fix.** The first loss after an episode's one outage shows no evidence but its own, and teaches no pause. A second loss brings the evidence back as before.

**Cost.** A line that goes from a long run of losses to partial loss alerts one loss later. At 60% loss, the median delay grew by 1% to 3%.

**Tests.** `TestOneLostPollDoesNotBringBackARepairedOutage`, which fails without the fix, and `TestASecondLostPollBringsBackAnOutageThatOnlyPaused`.
