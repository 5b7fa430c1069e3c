# What the first reserve missed, and what it broke

Found by the tester of [that fix](k6-fault-learnt-in-warm-up.md), on real processes. Each script passes now. The tests are in `internal/collector/reserve_test.go` unless another place is named.

**It broke these.**

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A dead committee was replaced from further away, and every line alerted on `ping_ttl`. | Only delays and losses were taken to depend on the place. | Every metric is, except a link, a signal, errors and traffic. One of those is dropped too if most lines are unlike their reserves. | `TestASuccessorHoldsOnlyALinesOwnLevelsToItsReserve` |
| A faulty line's new collectors inherited the old ones' delay, and it alerted for good after its repair. A plain move had always done so with a spare baseline. | A hand-over was never checked against the heir's place. | A baseline that is not alerting is dropped if over a tenth of the heir's new lines are unlike their reserves on that metric. | `TestAHandedOverDelayRaisesNoAlertFurtherAway` |
| A line with 80% loss read healthy for some polls. | Taking the reserve dropped the count of its losses. | That count and its alert stay. | `TestInheritingABaselineKeepsAnAlertForLoss`, in `detect` |
| A repaired line stayed blind after an evacuation. | A burst of errors was blamed, had ended, and so could not improve. | A blamed metric holds a repair back only if it is nearer to its faulty level than to its usual one. | `TestABlamedMetricThatWasAlreadyWellHoldsNoRepairBack` |

**It missed these,** all after lost disks but the last.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A signal that was bad in three windows of four read healthy. | One good window ended the comparison. | A series that leaves, returns and leaves takes its reserve at once, on probation. | `TestAFaultThatStartsNoTrueBaselineAlertsByItsReserve` |
| So did one that read 65535, or no light. | Such values start no baseline to compare. | They count as away. | The same |
| A dead line or link stayed blind. | The reserve's word that it had worked was not used. | It is, for a link, and for a probe that had worked from this collector. | `TestADeadLineAlertsIfItsReserveSaysThatItWorked` |
| Traffic that fell to a tenth was learnt. | The allowance for drift exceeded the level. | It is at most two thirds. | `TestDriftExcusesNoFallOfTrafficToATenth` |
| With pollers that started minutes apart, a fall of 15 dB was learnt. | Collectors that had only probes saw the line well, which excused the level. | Only a renewed reserve excuses it. | `TestOnlyARenewedReserveExcusesAWorseLevel` |
| Successors without a poller were seated if it served a tenth of the lines or fewer. | A seat waits only for more. | A newcomer that lacks a metric reports all its lines as unready. | `TestSuccessorsThatOnlyProbeWaitForTheirPollers`, in `handover` |

**What failed on the way.** A handed-over delay was at first not taken until it had been seen to fit. That lost a second fault in the delay, which two older tests require.
Adopting the reserve did not by itself find a flapping fault: a young test takes short spells for a habit, and learns them.

**Cost.** A collector whose reserve of a line is out of date gives no verdict on it until the others have renewed that, which takes up to two hours at full size.

**Still open.** If only a faulty line is further from its new collectors, its delay looks just like a second fault: `TestKnownIssueAMovedLineThatAloneIsFurtherAwayAlertsAfterItsRepair`.
The heir could drop a delay that does not fit, and leave a second fault to the old committee's next answer. But that takes up to 96 windows, and never comes if the committee is dead. It would trade a false alert for a lost fault.

**A bound that was raised.** Three tests allow 24 blind windows, and once allowed 14. In traces, the reserve always came in the fourth window. The young test then needed 8 to 13 samples to call the fault clear, by their noise. The most in 22 runs was 16 windows.

A line that dies while its dead committee is replaced is blind, since only the successors may lack a route to it: `TestKnownIssueALineThatDiesWithItsCommitteeIsOnlyBlind`.
Take a committee that dies in window 10, and successors that start in window 20. In one history the line dies in window 15. In the other it stays well, but filters the successors' addresses.
The log, the reserve and every sample of every line are the same in both. So a rule that alerts in the first raises a lasting false alert in the second, however many other lines answer. Blind is the only answer that is true in both.
