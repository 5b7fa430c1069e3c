# A line stays blind when its baselines are gone (K38)

Found by the project's own audit and notes.

**How it showed.** After an evacuation, a forced change or a restore, a faulty line was blind until it improved or was accepted. So was a healthy line that had alerted by chance.
And any metric that improved was taken for the repair, so a shorter route could end a fault in the signal.

**What is fixed.**

- After lost disks, a forced change or a restore, the line is tested against [its reserve](k6-fault-learnt-in-warm-up.md). It alerts if it is still faulty, and reads healthy if it was repaired. `TestAFaultWhoseBaselinesAreLostIsJudgedByItsReserve` shows both.
- After a restore, collectors also use [the baselines that they kept](ops-restore-ends-fault-of-added-line.md).
- A line that was well again after one run of alerts is learnt afresh. So is [a dead line that answers](edge-repaired-line-blind-for-good.md).
- A level that [comes to lie among the other lines'](edge-repair-alerts-after-evacuation.md) counts as repaired.
- An evacuation keeps the names of the metrics that were alerting, and only their improvement counts: `TestAfterAnEvacuationOnlyTheAlertingMetricCanEndAFault`. Liars gain nothing by a wrong name, since they could have hidden the fault.
- With no such names, the metric that improves must have been worse than on all other lines, and none may stay far worse: `TestAnImprovementOfAnOrdinaryLevelEndsNoFault`, `TestAnotherMetricsImprovementIsNoRepair`.

**Cost.** With no names, a repair of a level that was no worse than some healthy line's now needs accepting, if the line has other metrics.

**What no rule can do.** Take two lines that alerted, and whose committee is evacuated. One is still faulty at 20 dB. The other was repaired to 20 dB before any new collector had learnt it.
Their samples and their alerts are the same, and what the old committee said may be a lie. Calling both healthy hides a fault, and alerting on both is a false alert for good.
So both stay blind until they improve or are accepted: `TestKnownIssueALineThatIsRepairedWhileNobodyHasItsBaselinesStaysBlind`.

Likewise, with no names, take a line whose delay is the longest of all, and then falls. That is its repair, or a new route beside a fault in another metric.
It is taken for the repair: `TestKnownIssueAnotherMetricsImprovementEndsAFaultWithNoBaselines`. The only safe rule would leave every such repaired line blind until it was accepted.
