# A report took more memory for each storm in its period

Found in heap profiles of [a run at full size](../size-last-runs.md).

**How it showed.** A report by line through 16 storms took 150 bytes a line.

**Cause.** The writer of chapters kept a list of lines for each window in which spells had begun, to save allocations. It also decoded each storm's alerts twice, for their lines alone.

**Fix.** It keeps only the open spells, and reads only the lines. A report drops all but its rows before it writes them.

**Test.** `TestAReportTakesNoMoreMemoryForEachStorm`, which allows 70 bytes.

**Cost.** A few small allocations for each window that is read.
