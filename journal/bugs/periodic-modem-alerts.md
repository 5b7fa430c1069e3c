# A modem that counts its answers over a long period alerts

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** Healthy modems that answer 25 pings in each 5 s, or 60 in each minute, kept alerting with three collectors, also in 0.5.0. With stated limits they did not.

**Cause.** Trains, volleys and checks take a modem to earn its answers evenly. This kind answers a quick burst, and is then silent to the committee's fast probes.

**Fix.** Narrower, and still open. Members [go quiet](../quiet-members.md) when silences keep coming, which ends most of the lasting alerts.

**Test.** `TestKnownIssueAModemThatCountsItsAnswersOverALongPeriodAlerts`.
