# An excused silence hid a line's later faults

**Found by** a tester of [one budget of answers](../one-budget-of-answers.md), on real collectors with no stated limit. That change made these bugs.

| case | how it showed |
| --- | --- |
| pings-flapping-line-goes-blind | With 21 members, outages of 15 s in 30 on a new line alerted twice, and were then blind for good. |
| pings-short-outages-read-healthy | Outages of 6 s in 20 read healthy or blind, and seldom alerted. |
| pings-later-outages-never-alert | After loss and then one outage, later outages of 50 s never alerted. |
| pings-one-outage-hides-later-loss | After one outage, 15% loss took many times as long to find. |
| pings-port-test-off-after-outage, pings-repaired-port-stays-degraded | After such an outage a port was no longer tested, so its verdict stayed as it was. |

**Cause.** An excuse had no end. One silence after fast probes had the modem taken to count for two days, and any silence slowed the members for an hour.
Silences that went on were meant to end the excuse. But none counted in a line's first 12 minutes, a slowed member overlooked most, and its own feelers overdrew its share and so excused the next.

**Fix.** An excuse lasts only until the members have tried the line within their shares.

- If no silence comes for 3 minutes, all is as before. Only a modem that runs out while it is first measured is still taken to count, since daily trains can silence it again.
- If three come, they are the line's. The members stay within their shares, so a modem that does count still recovers.
- Meanwhile a member uses all its share to look for them, and counts those whose start it missed.
- For an hour after a silence, a tip brings only the probes that the share has room for. Without that, liars' tips raised 13 false alerts on modems that count 200 to 240 a minute, in 16 runs. With it they raised 3, and before the fix 1.
- After an outage that could alert by itself, the second answer ends the alert, and the line is blind. A share has too few probes to show a repair soon.
- Measuring is over for a member once its first train is answered, amid those of the others.

| option | why it lost |
| --- | --- |
| Count only the silences that a member saw for 4 s | Outages of 6 s in 20 still read healthy for minutes at a time. |
| Let the end of a missed silence stand for a passed volley too | No feelers follow it. A modem swapped for one that answers once a second alerted for 4 minutes, where 2 are allowed. |
| End the alert so after every outage | Outages of 10 s in 60 alert only by adding up, and some lines then alerted once in 17 of them. |
| Use all the share after any first silence | Members then ignored the tip on the second. Outages of 10 s in 60 were first noticed a minute later. |

**Tests.** `TestRandomFlappingLinesAlertAndAreNotHealthyUntilTheirRepair`, `TestRandomOutagesThatWereExcusedLeaveLaterFaultsToBeFound` and `TestAPortIsStillTestedAfterAnOutageThatWasExcused`. Each fails without the fix.
The known issue of liars' tips no longer shows at 220 answers a minute, so its test has 210 and 230 too, within the same bound.

**Cost.** Random modems that count had these, of about 67,500 healthy verdicts each (the seeds 500 to 535 of `countingLines`, for an hour):

| liars | false alerts before | after | blind before | after |
| --- | --- | --- | --- | --- |
| None | 10 | 11 | 5,864 | 5,981 |
| Hide | 0 | 2 | 1,777 | 1,842 |
| Frame | 155 | 83 | 13,486 | 13,651 |

On the scoreboard's probed rows, with the seed 31413 and for a million lines, counting modems beside framers had 0.0012 false lines before, and 0.0011 after.
Flapping lines are blind for 9% of their faults and not 12%, and beside hiders for 44% and not 70%. With no liars their false lines rose from 0.0008 to 0.003.

**Open.**

- With 21 members, outages of 6 s in 20 read healthy for up to about 2.5 minutes, and alert after 3 to 5: `TestKnownIssueALargeCommitteeFindsShortOutagesLate`.
- Five minutes after 30% loss and an outage, 21 members find 15% loss in a median of 5.5 minutes. That was over 10, and is 3.3 on a line with no past. The rest was not looked into.
- A real outage while a modem is first measured still has it taken to count for two days.
