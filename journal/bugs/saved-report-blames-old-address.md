# A saved report blamed a line for its old address

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A line got a new address in an outage, and its collectors restarted. It alerted in 18 windows, though the address was put in time. 0.5.0 lost those reports.

**Cause.** A report from the last run was neither held nor corrected.

**Fix.** A report that blames a silence is saved with checksums of its addresses. It is held like any other, and then gives no verdict on the lines whose addresses have changed.

**Test.** `TestASavedReportBlamesNoLineForItsOldAddress`.

**Cost.** Such a line is blind in those windows, even if it really was faulty. A line that has also left the committee is not corrected.
