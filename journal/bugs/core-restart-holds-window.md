# A follower's restart held a window for 2 s while a committee was dead

**Found by** the third tester of the core.

**How it showed.** Windows took 1.9 s in place of 0.33 s, if a follower started just before the close.

**Cause.** It sent heartbeats, so the leader waited for its answer to the last call. It knew no leader until that window was decided, so it sent none.

**Fix.** An aggregator that knows no leader answers whoever asks.

**Test.** `TestAnAggregatorThatKnowsNoLeaderAnswersTheLastCall`.

**Cost.** None.
