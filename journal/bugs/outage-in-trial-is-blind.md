# An outage in the trial of a limit is only blind

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** An outage of 35 s in the first minute of a stated limit of 5 raised no alert. It did in 0.5.0.

**Cause.** The committee's own speed may explain a silence then.

**Fix.** Open. Counting that silence gave 74 false alerts on 20 lines with a wrong limit and seven members, and 192 on 300 lines with three members, one lying. The trial stays, since it takes a minute once, and without it a wrong limit alerts and blinds for good.

**Test.** `TestKnownIssueAnOutageInTheTrialOfALimitIsOnlyBlind`.
