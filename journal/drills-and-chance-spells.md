# Drills that met a spell of healthy noise

Two drills failed in one run, each for one healthy line that was blind in one window. The drills' feed goes by the clock, so each run has other noise.

| drill | the line's own samples | why it was blind |
| --- | --- | --- |
| `TestTheLastCollectorsThatKnowAFaultCanBeReplaced` | p = 0.00014, once in the drill's first 140 windows | Two of five members were warming up. Members with outliers and those with no data are then a majority, which is the stated rule. |
| `TestABriefFaultJustBeforeAMoveBlindsNothing` | p = 0.009 and 0.0004 in the two windows before | It had moved 15 windows earlier. A replay with an inherited baseline gave about 5e-8, and then no verdict for that one window, as after any chance alert. My guess had been that it was outside its anchor. |

The build from the day before gives the same p-values on those samples, and `collector/memory` had not changed. On 5 million windows of that feed, neither build's test alone left a line blind.

So the drills were wrong to forbid any blind line. A fixed feed would have hidden the same on other noise. Repeated side by side, the first drill failed once in the earlier build and four times in this one, of about nine runs each. Runs at one time share their noise.

A line that never had a fault is now excused only if a separate test, fed only healthy samples, finds it odd just then. In a whole drill, three such lines may be blind by the first row's rule, and one by that rule beside members that lack a verdict for another reason, as in the second row. A second reader asked for those caps.

The first version of that rule was too loose. It took any member with no data for one that was warming up, and counted reports where the cluster counts seats. Now such a member must have given no verdict on the line since its disk was new, and have had the line for at most 21 windows. Any other member with no data voids the excuse.

These excuses [have since gone](drills-with-a-looped-feed.md).
