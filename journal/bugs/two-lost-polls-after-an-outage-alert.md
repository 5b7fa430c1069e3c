# Two lost polls after an outage were a sure fault

**Found by** the scoreboard, on the seed 52803 beside ten framers. It was 5.5 of that run's 17.8 false lines.

**How it showed.** One member lost two of its first six polls after a repair, as one in a thousand may, and sent p = 1e-18. Beside framers, one member is enough.

**Cause.** The [earlier fix](chance-loss-after-a-polled-outage.md) held the outage's evidence back for one loss only.

**Fix.** Once a polled line's one outage has ended, its evidence counts again at the fourth loss, or at the second in a row. A poll that lost most of several probes counts as two. At polls of 30 s or more the line is blind from the second. A run of losses keeps its own evidence, so a relapse is never slower than a first outage.

**Cost.** An outage that turns into scattered loss alerts two losses later. With no liars, the median delay for 60% loss went from 717 to 747 s at polls of a minute, and from 3,720 to 3,820 s at 5 minutes. Baselines have format 13.

**Tests.** `TestAnOutageComesBackAtTheFourthLossOrTheSecondInARow` fails without it.
It replaces `TestKnownIssueTwoLostPollsSoonAfterAnOutageAlert` and `TestASecondLostPollBringsBackAnOutageThatOnlyPaused`, which asked for opposite answers to the same polls. A second reader accepted that.

**What failed.** At first, losses in a row waited too, and so did those after any repair. A tester's case, `v3v-relapse-pages-again-as-without-data`, showed the price: a port that relapsed was blind before it alerted, and paged again as one without data. Each later outage alerted a poll late.
Both parts were undone, and `TestThreeLostPollsSoonAfterPartialLossDoNotAlert` became `TestKnownIssueThreeLostPollsSoonAfterPartialLossAlert`. A second reader accepted that. The delays above are from before that. Two chance losses in a row soon after a repair still alert beside framers, as they always have.
