# After a gap in the polls, healthy traffic alerted for hours

Both rows were found by a tester of the lines, on real processes. The pollers were down for over 24 polls, and traffic came back at a level that it had had before.

| how it showed | cause | fix |
| --- | --- | --- |
| One lost ping or idle poll among the first five made the line alert. A regression. | That window ended the baseline's catching up, which only the first after a gap could begin. | Outside a fault, a window that shows no level is passed over. |
| A counter always alerted. | Its first poll after a gap gives no rate, and used up the gap. | The gap waits for a rate. It outlasts one wrong rate, as after a stale poll. |

**What failed on the way.**

- With a gauge's allowance for slow noise, a noisy counter that fell to a half or a tenth in the gap read healthy. A counter must now be near a level that it has had.
- A noisy gauge of traffic already hid a fall to a tenth that way. No traffic is now taken to have drifted to under a third of its least level.
- When zeros were passed over during a fault too, traffic that kept stopping lost its fault.

**Test.** `TestTrafficThatIsBackAtAnEarlierLevelAfterASilenceIsHealthy`, `TestOneWrongRateAfterASilenceDoesNotKeepABaselineFromCatchingUp` and `TestNoisyTrafficThatFallsInASilenceAlerts`.

**Cost.** A counter that falls in a gap, or just after it, to a level that it has had in the last few days is healthy, as a gauge is. The waiting gap is not saved.

**Still open.** Two wrong rates still end it: `TestKnownIssueTwoWrongRatesAfterASilenceKeepABaselineFromCatchingUp`.
With 3% of polls stale, 1 line of 80 alerted after a gap, where 70 had. Each further chance is also one for a fault to pass for drift.
