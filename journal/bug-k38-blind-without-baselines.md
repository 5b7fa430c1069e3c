# A line stays blind when its baselines are gone (K38)

Found by the project's own audit and notes.

**How it showed.** After an evacuation, a forced change or a restore, a faulty line was blind until it improved or was accepted. So was a healthy line that had alerted by chance.

**What is fixed.**

- After a restore, collectors use [the baselines that they kept](bug-ops-restore-ends-fault-of-added-line.md).
- A line that was well again after one run of alerts is learnt afresh. So is [a dead line that answers](bug-edge-repaired-line-blind-for-good.md).
- A level that [comes to lie among the other lines'](bug-edge-repair-alerts-after-evacuation.md) counts as repaired.

**What no rule can do.** Take two lines that alerted, and whose baselines are lost. One is still faulty at 20 dB. The other was repaired to 20 dB before any new collector saw it.
Their samples and their alerts are the same, so any rule gives both the same answer. Calling both healthy hides a fault, and alerting on both is a false alert for good. So both stay blind until they improve or are accepted.

**Test.** `TestKnownIssueALineThatIsRepairedWhileNobodyHasItsBaselinesStaysBlind`.

**The other side.** Any metric that improved was taken for the repair, so a shorter route could end a fault in the signal. Now no metric may have stayed far worse than on all other lines.
`TestAnotherMetricsImprovementIsNoRepair` shows it. A fault whose level lies among the healthy lines' can still be ended so: `TestKnownIssueAnotherMetricsImprovementEndsAFaultWithNoBaselines`.
The only safe rule is that no improvement counts. Every repaired line would then stay blind until it was accepted.
