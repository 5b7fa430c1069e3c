# One token could send requests without limit

Admitted in 0.5.0's manual.

**How it showed.** Twenty callers with one token were served 4,000 times in under 2 s, and any number of long polls stayed open.

**Cause.** Only collectors, strangers and large answers had budgets.

**Fix.** Each token has a pace, and a bound on its requests under way. Extra requests wait, so a reader that catches up only slows down. It goes by token, since a limit by name would let a thief hold up the owner's revocation.

**Test.** `TestOneTokensFloodIsSlowedAndHoldsUpNoOther`, which was the known issue, and `TestOneTokensLongPollsAreBounded`.

**Cost.** A lock and a map lookup for each request. Readers that share a token share its pace.

**A bug in the fix.** An aggregator that was stopping answered 429, and not 503. `TestEveryActKeepsThePromises` found it, and `TestAnAggregatorThatStopsBlamesNoToken` now guards it.
