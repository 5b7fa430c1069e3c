# Four mishaps of a feed look like something else

**Found by** the second tester of the feeds, as what its fixes left. The second is a limit, which its test proves, and the last two are open. The last is [fixed in part](idle-counter-takes-a-busy-ones-number.md). A plain fix for the third breaks the case in the last column.

| how it shows | test | cause: the same samples come from |
| --- | --- | --- |
| A state alone changes a label's value, and a dead link reads healthy. | `TestAStateThatAloneChangesALabelsValueIsNotHeldUnderTheOld` | [A second, unused subinterface](relabelled-state-is-held-for-ever.md) |
| Kafka loses a change while the collector is off, and a dead link reads healthy. | `TestLimitAChangeThatKafkaLosesWhileItsCollectorIsOffIsUnseen` | [A restart of the brokers that lost nothing](cut-log-revives-old-state.md) |
| A sender of deltas restarts on its beat, and healthy lines alert. | `TestKnownIssueASenderOfDeltasWhoseRestartsKeepItsBeatAlerts` | [Lost requests during a real rise](restarting-delta-sender-alerts.md) |
| A counter swaps its number with an idle one, and a healthy line alerts. | `TestKnownIssueACounterThatRestartsWithAnIdleOnesNumberAlerts` | [A link that fails over to its backup](swapped-counters-alert.md) |

The first is fixed. If a link was alone under its declared labels, and a second comes later and is down, the line is blind.
That ends when the new one is up, the old one is sent again, or the line is accepted. The cost is the same wait for a second port that is added unused, under an undeclared label.

**What failed for the third.** A delta after a gap was treated as lost if it was as large as all before it together. The 2 false alerts in 16 windows went. But a real flood of errors, with every other request lost, alerted in none of 40 windows where it had in 36. It was blind throughout.
