# Four mishaps of a feed look like something else

**Found by** the second tester of the feeds, as what its fixes left. The second is a limit, which its test proves, and the last two are open. No fix was tried for those, since each plain one breaks the case in the last column.

| how it shows | test | cause: the same samples come from |
| --- | --- | --- |
| A state alone changes a label's value, and a dead link reads healthy. | `TestAStateThatAloneChangesALabelsValueIsNotHeldUnderTheOld` | [A second, unused subinterface](relabelled-state-is-held-for-ever.md) |
| Kafka loses a change while the collector is off, and a dead link reads healthy. | `TestLimitAChangeThatKafkaLosesWhileItsCollectorIsOffIsUnseen` | [A restart of the brokers that lost nothing](cut-log-revives-old-state.md) |
| A sender of deltas restarts on its beat, and healthy lines alert. | `TestKnownIssueASenderOfDeltasWhoseRestartsKeepItsBeatAlerts` | [Lost requests during a real rise](restarting-delta-sender-alerts.md) |
| A counter swaps its number with an idle one, and a healthy line alerts. | `TestKnownIssueACounterThatSwapsItsNumberWithAnIdleOneAlerts` | [A link that fails over to its backup](swapped-counters-alert.md) |

The first is fixed. If a link was alone under its declared labels, and a second comes later and is down, the line is blind.
That ends when the new one is up, the old one is sent again, or the line is accepted. The cost is the same wait for a second port that is added unused, under an undeclared label.
