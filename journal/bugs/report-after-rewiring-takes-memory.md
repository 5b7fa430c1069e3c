# After nodes were renamed, one report took a voter to 1 GiB

Found by [the third test at full size](../size-third-test.md).

**How it showed.** `apply` gave all 2,000,000 lines other places. A report by line then took 42 s and 1,025 MiB, where it had taken 3 s and 501 MiB.

**Cause.** The count kept two map entries, with a slice each, for every line that had moved. It also grew its rows by copying them.

**Fix.** Past stays and further rows are chained in flat lists, and the rows of moved lines are reserved at the start.

**Test.** `TestAReportOfLinesThatHaveAllMovedTakesLittleMoreThanItsRows` (297 bytes a row before).

**Cost.** None known.
