# A state that two subscribers sampled was held after it had vanished

**Found by** the tester of the fixes of states, on real processes. The fix for [reconnections](reconnections-blind-a-node.md) caused it.

**How it showed.** An interface vanished, and its line read healthy. In 0.5.0 it was blind.

**Cause.** Short and long gaps took turns, so no repeat was on its beat, and the state passed for one that is sent on change. Chance repeats also added up without end: in a simulation, a hundred reconnections still blinded a line.

**Fix.** A gap may be like either of the two before it, and one that is not counts against the beat. Three subscribers with three unlike gaps were not tried.

**Test.** `TestAStateThatTwoSubscribersSampleIsMissedWhenItStops`, `TestAStateOutlastsAHundredReconnections`.

**Cost.** One more saved field for each state.
