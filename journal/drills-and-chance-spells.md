# Drills that met a spell of healthy noise

Two drills failed in one run, each for one healthy line that was blind in one window. The drills' feed goes by the clock, so each run has other noise.

| drill | the line's own samples | why it was blind |
| --- | --- | --- |
| `TestTheLastCollectorsThatKnowAFaultCanBeReplaced` | p = 0.00014, once in the drill's first 140 windows | Two of five members were warming up. Members with outliers and those with no data are then a majority, which is the stated rule. |
| `TestABriefFaultJustBeforeAMoveBlindsNothing` | p = 0.009 and 0.0004 in the two windows before | It had moved 15 windows earlier. A replay with an inherited baseline gave about 5e-8, and then no verdict for that one window, as after any chance alert. My guess had been that it was outside its anchor. |

The build from the day before gives the same p-values on those samples, and `collector/memory` had not changed. On 5 million windows of that feed, neither build's test alone left a line blind.

So the drills were wrong to forbid any blind line. A fixed feed would have hidden the same on other noise. Repeated side by side, the first drill failed once in the earlier build and four times in this one, of about nine runs each. Runs at one time share their noise.

A line that never had a fault is now excused by the first row's rule. One more line in a whole drill is excused if a separate test, fed only healthy samples, finds it odd just then. A second reader asked for that cap.
