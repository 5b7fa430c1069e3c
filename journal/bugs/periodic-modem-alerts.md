# A modem that counts its answers over a long period alerts

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** Healthy modems that answer 25 pings in each 5 s, or 60 in each minute, kept alerting with three collectors, also in 0.5.0. With stated limits they did not.
On the scoreboard they made the FDP 75% beside ten framers.

**Cause.** Trains, volleys and checks take a modem to earn its answers evenly. This kind answers a quick burst, and is then silent to the committee's fast probes.

**Fix.** [One budget for each modem](../one-budget-of-answers.md). A silence that the committee's own pings can explain is no evidence for a minute, and members then keep within their shares.
It replaces [quiet members](../quiet-members.md). The same rule ends the alerts that liars' tips on a port raised on modems that count 250 to 300 answers a minute.

**Cost.** Such a silence alerts about a minute later, and a shorter one is only blind. The decision has the figures, and three narrow cases that are still open.

**Test.** `TestAModemThatCountsItsAnswersOverALongPeriodRaisesNoAlert`, `TestRandomModemsThatCountAreKeptWithinTheirBudgets` and `TestLiarsTipsRaiseNoAlertOnModemsThatCountOverAMinute`. All three fail without the fix.
