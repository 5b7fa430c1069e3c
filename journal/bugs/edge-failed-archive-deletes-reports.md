# Reports were deleted though their archive could not be written

**Found by** a tester of 0.7.0, as the case `edge-failed-archive-deletes-reports`.

**How it showed.** In an outage of over a day, the archive's folder was read-only. The collectors deleted the reports that were due for it, and a restart lost their faults.

**Cause.** A report left the list of those to be saved when it was put in a bundle, and its own file went whether or not the bundle reached the disk.

**Fix.** Its file stays until the bundle has one. The same rule was missing twice more. A report that had been dated by a guess lost its file before it was written under its true window. And a report was written before the list of lines that it is on.

**Test.** `TestAReportsOwnFileStaysUntilItIsArchived`, which failed before.

**Cost.** None. While the archive fails, a collector still keeps only the newest 32 MiB of later reports.
