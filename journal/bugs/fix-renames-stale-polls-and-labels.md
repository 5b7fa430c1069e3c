# Three regressions of the fixes for interfaces, idle traffic and link states

Found by the last tester of those fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A line's only interface was renamed around a fault, which then read as healthy or blind. | No interface of another name could take over. | That holds only on a line with several. One that keeps its name comes first. | `TestALinesOnlyInterfaceMayBeRenamedDuringAFault` |
| Traffic that stopped just after a stale poll read as healthy. | A zero and its catch-up passed for traffic that goes on and off. | That takes five times the level. | `TestTrafficThatStopsJustAfterAStalePollAlerts` |
| With a label such as `status=active`, a dead link never alerted. | Any value but `up` was taken for another state. | Only the standard states are. | `TestAConstantLabelNamedStatusHidesNoLink` |

**Cost.** A set of states with other names, such as `connected`, is tested series by series again.

One line of the tester's script has a stale poll in every ten, and then falls to a tenth. That was [another bug](fall-amid-stale-polls.md).
