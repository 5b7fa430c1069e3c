# A dead line comes back slower unseen, if its old collectors differed on its delay

A lead from earlier work, which the developer of the lines reproduced in a simulated cluster. It is open.

**How it shows.** Collectors are 36, 40 and 44 ms from their lines. A line dies, and they are replaced. It comes back 250 ms slower, and reads healthy.
If all were at 40 ms, it [alerts](dead-line-returns-slower.md).

**Cause.** The fault is not in the delay, so that baseline is spare. A spare one is handed over only if the members agree on it. The reserve's levels go only to those who measured them.

**What failed.** A spare delay was handed over all the same, with its noise grown to cover the members. The line then alerted, at successors that were 40 or 90 ms away.
But collectors that had only lost their disks took it in place of their own levels. A line that came back 45 ms slower then read healthy, where it had alerted. So it was not kept.

A fix would hand the level over as a bound that is never a baseline, which needs a new field.

**Test.** `TestKnownIssueADeadLineComesBackSlowerUnseenIfItsOldCollectorsDiffered`.
