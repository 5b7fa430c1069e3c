# A leader that had heard of an epoch late deferred a late list

**Found by** the simulator, in seed 910036.

**How it showed.** An aggregator was frozen for 74 s, and led 2 s after it woke. A late list was final 18 s after its close, with a majority connected throughout.

**Cause.** A cutoff starts no sooner than its epoch was announced. Each aggregator dated that by when it had heard, and this one had heard on waking.

**Fix.** Heartbeats say since when their sender has known its newest epoch, and the earliest time counts.

**Test.** `TestALeaderThatHeardOfAnEpochLateKeepsItsCutoffs`, which gave the same 18 s. Three replays of the seed elected another way, and showed nothing.

**Cost.** One more time in each heartbeat.
