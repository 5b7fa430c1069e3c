# Low stated limits trouble healthy lines

**Found by** two known issues, from earlier tests of probing. Both are loops in which our own pings cause the loss that asks for more. Figures are for 20 lines and 21 members, in simulated time.

## A limit that is a little too high

**How it showed.** Modems that answer one ping a second, stated as 2, had 400 blind verdicts in half an hour, and none with the right limit.

**Cause.** So low a limit leaves too few probes for its trial. Fast probes after a chance loss then passed the real limit, and caused the next loss.

**Fix.** Under a limit that cannot be tried, members go faster only in a silence or for a longer delay. That gives no blind verdict. Keeping just the four probes after a loss gave 512.

**Cost.** Beside ten hiders, 30% loss under a limit of 2 or 3 goes blind after 340 s at the median, and not 190 to 240. With no liars it takes 60 s as before, and a dead line is no later.

**Test.** `TestAPingLimitThatIsALittleTooHighTroublesNoHealthyLine`, which was `TestKnownIssueAPingLimitThatIsALittleTooHighIsBelieved`.

## A repaired line alerts beside framers

**How it showed.** Under a limit of 12.5, nearly every line that had had 30% loss went back to alerting, for good: 2,654 alerts in half an hour.

**Cause.** Only a volley that had passed was put off. Members whose last had failed sent one in each turn, which cost the others a tenth of their probes.

**Fix.** While volleys could explain a cramped line's loss, any two of a member's are 4 minutes apart. No alert now comes over 3 minutes after the repair. The ones before that stay a known issue, and 3 of the 20 lines were still blind after 15 minutes.

**Cost.** 15% loss under limits of 12.5 to 50 alerts up to 20 s later, or 40 s beside hiders. Beside hiders, 30% loss at 12.5 takes 260 s, and not 210.

**Test.** `TestKnownIssueARepairedLineWithALowStatedLimitAlertsBesideFramers` fails on any later alert.
