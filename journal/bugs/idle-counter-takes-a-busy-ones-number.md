# A busy counter that swapped its number with an idle one alerted

**Found by** the second tester of the feeds, among [mishaps that look like others](feeds-that-look-like-others.md).

**How it showed.** The healthy line alerted in every window after the swap.

**Cause.** Only rates were compared, and a link that fails over to its backup has the same rates.

**Fix, in part.** Their totals differ: a new number takes its total along, and a failover does not. If one counter goes on from the total that another has lost, their baselines follow them.

**Open.** If the counters restart in the swap, this rule has nothing to go by. A device that restarts on its backup gives the same samples.

**Tests.** `TestACounterThatSwapsItsNumberWithAnIdleOneIsKnownByItsTotal`, `TestKnownIssueACounterThatRestartsWithAnIdleOnesNumberAlerts`.

**Cost.** None is known.
