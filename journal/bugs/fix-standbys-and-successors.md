# What the fixes for standbys and second series broke or missed

Found by the tester of those fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A standby Telegraf timed out six times. Later a dead line was blind, and 30% loss read as healthy. | Its `result` label set it apart, so all failures went to a series that had never worked. | A result sets no series apart, unless one poll has several. | `TestAStandbysTimeoutsMakeNoSeriesOfFailures` |
| A second server answered as a standby, died, and read as unused. | Under another result it had no past. | It keeps that of the same probe. | `TestAServerThatAnsweredAsAStandbyCanFail` |
| A dead line's job was renamed with a long overlap. It stopped alerting, and was blind for good. A regression. | The new job became a series that had never worked. | A like series stays a standby during a fault. | `TestADeadLinesJobMayBeRenamedWithALongOverlap` |
| One of two pollers under an unknown label stopped just before a repair, and the line was blind for good. A regression. | The other had to be alerting eight polls later. | It is enough that it was when the first stopped. | `TestAReplicaUnderAnUnknownLabelMayStopJustBeforeARepair` |
| A standby past the tolerance took over, and healthy lines alerted. A regression. | One lucky sample admitted it. | Its mean must be within half the tolerance. | `TestOneLuckySampleAdmitsNoStandby` |
| An interface took the baseline of one with another name. | Its name only made that less likely. | It never does, on a line with several. | `TestAnInterfaceOfAnotherNameNeverTakesOver` |
| With one Telegraf at a poll a second, some lines with 30% loss read as healthy. | A timeout shared its stamp with the next poll, and so passed for another series. | A probe's results are always one series, and its timeouts count a millisecond later. | `TestATimeoutThatSharesItsStampWithTheNextPollCounts` |
| With a standby of other totals, a renumbered interface was blind for good. | Only a series of the same `ifIndex` could be admitted. | Its name is enough. | `TestAContestedCounterMayBeRenumbered` |
| A line that had alerted for a result code of 0 was blind after the upgrade. | Its alert was kept as one for loss. | If its last code was 0, it starts afresh. | `TestAResultCodeThatAlertedForBeingZeroIsHealthyAfterAnUpgrade` |
| A cache that was refreshed after 5, 6 or 7 polls stopped unseen. | It never had a beat. | A leap may be a quarter of the beat off, not a tenth. | `TestACacheWithSomeJitterHasABeat` |

**Still open.** A second server that was already dead at an upgrade reads as unused. So do the samples of one that never existed, and alerting on those would page for every spare port: `TestKnownIssueASecondProbeThatWasNeverSeenToWorkIsTakenForUnused`.

**Cost.** One of several interfaces that is renamed warms up again. If it was alerting under its old name, its line is blind after the repair until it is accepted.
