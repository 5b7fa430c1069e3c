# Faults early in a long outage were never recorded

**Found by** reading the manual, which admitted it.

**How it showed.** After an outage of over 15 minutes, the earlier windows were blind, with empty lists.

**Cause.** The horizon counted time in which nobody could report.

**Fix.** It [starts again](../addendum.md#beyond-the-horizon) when the cluster can be reached. Collectors keep 1,080 windows of reports.

**Test.** `TestAnOutageBeyondTheHorizonLosesNoFault`, `TestAFleetThatIsCutOffBeyondTheHorizonLosesNoFault`, `TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow`.

**Cost.** Up to 32 MiB more on a collector, in memory and on its disk. Faults from before an outage's last 3 hours are still not recorded.
