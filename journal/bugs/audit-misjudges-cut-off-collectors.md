# The audit misjudged the reports of collectors that were cut off

**Found by** new seeds of the simulator. No record shows a broken promise.

| seed | broke | cause | fix |
| --- | --- | --- | --- |
| 710006 | `not-invented`, `not-hidden` | The checker ignored reports under an earlier move, which the cluster [now takes](cut-off-committee-loses-faults-to-changes.md). | If its collector was kept away, such a report backs late alerts on the lines that it names. It is not yet owed them. |
| 730007, with the acts `committee,inventory,slow-return,restore` | `not-deferred`, `in-order`, `chain` | Just after a restore, a list waited for collectors that had yet to come back. They were cut off, but the checker counted their reports as delivered. | They count as lacking, only in the time in which collectors are coming back. |
| 740005, 740006 and 740010, with `majority` too | `not-hidden` | A committee was evacuated while it was cut off, so its reports came under quarantine. The checker looked for quarantines only until the list's end. | For a collector that was cut off, it looks until its return. |

**Tests.** `TestAQuarantineBeforeACutOffCollectorReturnsVoidsItsReports`, `TestAReportUnderAnEarlierMoveBacksOnlyTheLinesThatItNamed`, and two cases of `TestOnlyAMissedWindowsListMayEndOutOfTurn`. All five records pass now.
