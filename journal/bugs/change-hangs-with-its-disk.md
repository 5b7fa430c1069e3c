# A change that was committed got no answer for four minutes

**Found by** the tester of the core, as a lead.

**How it showed.** `apply` hung when its aggregator's disk hung and there was an election while it was planned. In simulated time the answer took 4 minutes.

**Cause.** After the commit, the aggregator waited to apply the command itself, for as long as a large change may take.

**Fix.** It waits 5 s, and then answers. Later reads wait for themselves.

**Test.** `TestAChangeIsAnsweredThoughItsAggregatorCannotCatchUp`. The fix was not run on real processes.

**Cost.** None.
