# Drills that met a spell of healthy noise

Two drills failed in one run, each for one healthy line that was blind in one window. The drills' feed goes by the clock, so each run has other noise.

| drill | the line's own samples | why it was blind |
| --- | --- | --- |
| `TestTheLastCollectorsThatKnowAFaultCanBeReplaced` | p = 0.00014, once in the drill's first 140 windows | Two of five members were warming up. Members with outliers and those with no data are then a majority, which is the stated rule. |
| `TestABriefFaultJustBeforeAMoveBlindsNothing` | p = 0.009 and 0.0004 in the two windows before | It had moved 15 windows earlier, and was presumably outside its anchor. That was not proved. |

The build from the day before gives the same p-values on those samples, and `collector/memory` had not changed. On 5 million windows of that feed, neither build's test alone left a line blind.

So the drills were wrong to forbid any blind line. A fixed feed would have hidden the same on other noise. They now allow one in a window if it has no planted fault, and a separate test that is fed only healthy samples finds it odd just then.
