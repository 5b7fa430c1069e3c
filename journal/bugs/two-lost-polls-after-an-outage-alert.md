# Two lost polls after an outage were a sure fault

**Found by** the scoreboard, on the seed 52803 beside ten framers. It was 5.5 of that run's 17.8 false lines.

**How it showed.** One member lost two of its first six polls after a repair, as one in a thousand may, and sent p = 1e-18. Beside framers, one member is enough.

**Cause.** The [earlier fix](chance-loss-after-a-polled-outage.md) held the outage's evidence back for one loss only, and not at all after partial loss.

**Fix.** Once a poller's line seems repaired, its old evidence counts again at the fourth loss. A poll that lost most of several probes counts as two. At polls of 30 s or more the line is blind from the second. A run of losses keeps its own evidence, so a relapse is never slower than a first outage.

**Cost.** An outage that only paused alerts two losses later. With no liars, the median delay for 60% loss went from 717 to 747 s at polls of a minute, and from 3,720 to 3,820 s at 5 minutes. Baselines have format 13.

**Tests.** `TestAnOutageThatOnlyPausedIsBlindFromItsSecondLossAndAlertsAtItsFourth` and `TestThreeLostPollsSoonAfterPartialLossDoNotAlert` fail without it.
The first replaces `TestKnownIssueTwoLostPollsSoonAfterAnOutageAlert` and `TestASecondLostPollBringsBackAnOutageThatOnlyPaused`, which asked for opposite answers to the same polls. A second reader accepted that.
