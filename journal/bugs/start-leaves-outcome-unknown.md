# On a calm cluster, changes got 504 when an aggregator started

**Found by** the lead: adding and promoting aggregators got "leadership was lost" in 10 of 12 simulated runs.

**Cause.** Every start ends the leader's term, since that is how recovery fences off a lost disk. A promotion follows a start closely, so it was often under way just then.
The leader called its proposals unknown as soon as it was deposed, although the next leader settles them within milliseconds. The answer was true, but needless.

**Fix.** A deposed leader keeps its proposals for up to 2 s. One that it applies has succeeded. One that it has not applied before an entry of a later term never will be, and is sent to the new leader.
If it installs a peer's state meanwhile, the outcome stays unknown.

**Test.** `TestAChangeThatMeetsAnAggregatorsStartHasAKnownOutcome` failed in 3 of 3 runs before.

**Cost.** A leader that is cut off answers 504 up to 2 s later. Windows do not wait, since their commits end with the term.
