# `score` called late faults lost

Found in [the runs at the large size](../large-size-on-machines.md).

**How it showed.** After a power cut, `score` gave 15,295 clear faults of three deferred windows as lost.

**Cause.** `clear_lost` counted all that were not found in a published window. And if a late list outlasted the scorer's 45 s of patience, it dropped the alerts that it had already read.

**Fix.** It keeps those alerts. A clear fault that alerts in a deferred window, or is blind while its list is open, counts under `clear_overdue`.
Waiting for every list was not chosen: beside a dead committee, each stays open for 15 minutes.

**Tests.** `TestAFaultIsLostOnlyIfItNeverAlerts`. `TestAbsentWindowsCountAsMisses` had asserted the wrong count. Its recall, and its failed run, are unchanged.

**Cost.** One more field in the score.
