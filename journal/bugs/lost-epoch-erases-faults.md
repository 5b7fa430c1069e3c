# A lost epoch erased faults from reports

Found by the tester of the operator's tools.

**How it showed.** A line with 6 s of alerts had 0 s in a report, after the restore of a backup that lacked old epochs.

**Cause.** Windows whose epoch was gone counted as unmeasured.

**Fix.** The present inventory knows which lines each epoch had, and stands in for it.

**Test.** `TestAnEpochThatACorruptBlockTookChangesNoReportOfItsLines`.

**Cost.** Those windows count at the lines' latest places. Lost epochs of 0.4.0 or earlier stay unmeasured.
