# A power cut explained lines that did not fit it

**Found by** testers of pages, on real processes. H14 and H17 were found in `backtest` and on a running fleet.

**Cause.** The tracker knew only whether a line had been off within 32 published windows, and not when. It took a line for a lost gasp once, and did not judge that again until the port's power was back.

| case | how it showed | fix | test |
| --- | --- | --- | --- |
| `page-power-cut-keeps-later-cut` | Lines that had been off over 5 minutes earlier passed for lost gasps when their fibre was cut. | The log stores which of a power cut's lines have been off. | `TestLinesThatWereOffLongAgoAreNoLostGasps` |
| `page-cut-after-power-cut-in-outage` | A power cut before an outage of the cluster excused every late alert of its lines. | Only being off at about the alert's time does. If a line is off as the outage ends, collectors are asked. | `TestACutInAnOutageOfTheClusterIsFoundThoughItsLinesWereOffAtAnotherTime` |
| `page-outage-hides-cut-in-power-cut` | All that began in an outage seemed to begin together. | Late alerts of ten lost gasps of a port free them, if its collectors say that it had power then. | `TestACutAndAPowerCutThatBothBeganInAnOutageOfTheClusterAreToldApart` |
| H14 | Ten lines alerted on a dead port for hours, with no page. | They page 5 minutes after the neighbours' power is back. | `TestAPortThatGaveFewGaspsPagesOnceItsNeighboursHaveTheirPowerBack`, `TestPowerThatReturnsPortByPortPagesNobody` |
| H17 | A cut port's lost gasps stayed "without power". | They join its fault. | `TestACutInsideAPowerCutHasItsPortsLostGaspsToo` |
| `page-power-cut-holds-a-page` | 16 cut lines waited 160 s for a power cut on other ports. | Lines that are too many for their port's lost gasps do not wait, if they would page. | `TestNoPageWaitsForAPowerCutThatItsPortsDoNotShow` |
| `page-dark-node-after-power-cut` | A node that had been seen well again paged 5 minutes late. | Being off excuses blindness only until the next verdict. | `TestANodeThatGoesDarkAfterItsPowerHasReturnedPagesAtOnce` |
| `page-dark-node-in-power-cut-pages-each-port` | Eight pages came for one node. | Lines count as newly blind for 30 windows after their excuse ends, and not for one. | `TestANodeThatGoesDarkInAPowerCutPagesOnceWheneverItDoes` |
| `page-power-cut-outlasts-silence` | Its ticket stayed muted for good. | An off line counts as down in a power cut. | `TestAPowerCutThatOutlastsItsSilenceGetsItsTicket` |

A replay of random stories on both builds showed one more. Households that were off as their node went dark paged again 5 minutes later. They now join its incident as no news (`TestHouseholdsThatWereOffAsTheirNodeWentDarkDoNotPageAgain`).

**Cost.** The log stores a power cut's lines a second time. Late alerts can bring more questions to collectors. If those get no answer in time, the alerts page, even if a power cut caused them. [The last port to get its power](../a-page-belongs-to-its-reason.md#a-port-that-is-cut-in-a-power-cut) can page by chance.

**Still open.** A node that goes dark while its lines are off pages only after 5 minutes (`TestKnownIssueANodeThatGoesDarkInAPowerCutPagesLate`). A cut of under ten lines a port, which began in the same outage of the cluster as its ports' power cut, still passes for lost gasps (`TestKnownIssueASmallCutThatBeganInAnOutageOfTheClusterPassesForLostGasps`).
