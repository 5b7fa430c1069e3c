# An aggregator that never started held back newer commands (K40)

**Found by** the project's own notes.

**How it showed.** An acknowledgement did not end when its incident escalated.

**Cause.** The cluster used the lowest command level of any member, and one that had never answered had the first.

**Fix.** Aggregators are upgraded together, and an older one cannot connect. So the level is never below this build's.

**Test.** `TestAnAggregatorThatNeverStartedHoldsBackNoCommand`, which also fails if a later level forgets to raise the base.

**Cost.** No rolling upgrade.
