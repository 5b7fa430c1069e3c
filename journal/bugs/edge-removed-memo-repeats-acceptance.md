# Removing a damaged memo.json accepted a real fault

Found by the tester of the collector.

**How it showed.** An acceptance from 70 windows before was applied again, to a new fault.

**Cause.** Only that file had the serial of the last acceptance.

**Fix.** The serial is saved with [the doubts](edge-crash-between-files-loses-doubt.md), which match the baselines. If it is unknown, the acceptances that the cluster holds count as done.

**Test.** `TestRemovingAFileRepeatsNoAcceptance`.

**Cost.** None.
