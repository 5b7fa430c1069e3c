# Power cuts had lines that did not fit them, and lacked some that did

This covers `report-old-off-lines-are-a-power-cut`, `use-left-lines-lose-their-cause`, H15, H18, H20, K45 and two known issues.

**Found by** testers, in `backtest`, and by the project's own tests.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `report-old-off-lines-are-a-power-cut` | A lost walk made a power cut of modems that had long been off. | One window, 5 minutes back, said whether a line was newly off. | It must have been seen with power since. Others count only as over half of a port. | `TestHouseholdsThatHaveLongBeenOffAreNoPowerCutWhateverPollsAreLost` |
| H18 | A cut stayed open for households that had gone off before it. | It took all of its node's last 5 minutes. | A pause of a minute sets them apart. | `TestAPowerCutLeavesOutTheHouseholdsThatWentOffMinutesBefore` |
| K45 | A cut that was polled in pieces paged for its lost gasps. | A port was judged by its first pieces. | It waits while it could yet fit, and its pieces are judged together. | `TestLostGaspsThatArePolledFirstDoNotPage` |
| A small cut in an outage of the cluster | It passed for lost gasps. | Only ports with ten were asked about. | All are. A small one is freed only if its collectors remember the power cut. | `TestASmallCutThatBeganInAnOutageOfTheClusterIsNoLostGasps` |
| A node that goes dark in a power cut | It paged after 5 minutes. | Modems that start look the same. | Collectors say whether its samples have stopped. It then pages after 2. | `TestANodeThatGoesDarkInAPowerCutPagesOnceAfterTwoMinutes` |
| `use-left-lines-lose-their-cause` | Tickets for lines that a repair had left had no cause. | Only newly alerting lines were asked about. | So is any fault that opens with none. | `TestLinesThatARepairLeavesDownKeepTheirCause` |
| H15 | A dead port's page blamed one splitter. | Its off lines counted as healthy neighbours. | They do not count. | `TestLinesThatAreOffDoNotPutTheBlameOnTheirNeighboursSplitter` |
| H20 | "Worst" was the last place to recover. | It followed the lines that were left. | An incident that has none goes by all that it had. | `TestTheWorstPlaceOfAnIncidentThatIsOverIsNotTheLastToRecover` |

**Cost.** A cut of ten lines or more waits a minute if at least as many of its port go off just then, and it could be that port's lost gasps.

**Left.** H15's off lines stay off, since a last-down cause never changes. Nokia's profile has no causes, for want of a source.
