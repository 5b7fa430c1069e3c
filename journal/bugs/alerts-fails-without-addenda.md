# `alerts` failed on an incomplete list of 0.5.0

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** Against aggregators that had yet to be upgraded, it printed the list, and then exited with "there is no such path". No release has this bug.

**Cause.** It asked for the addendum.

**Fix.** An aggregator that does not know that path has none.

**Test.** `TestAnIncompleteListIsShownIfAggregatorsHaveNoAddenda`.
