# Traffic that went on and off alerted for good

Suspected by the tester of the moves, and reproduced by a developer.

**How it showed.** With no config, 60 lines had traffic for some minutes at a time, and none between. After three hours, two thirds of their verdicts alerted. 4fb5333 had stopped by then, by testing none of them.

**Cause.** Such a line's baseline creeps to a level between its two, where it has never been. Both were then outside its bound, so it stayed in one departure for good, and the metric was never found restless.

**Fix.** Zero is no fault for a series that has been healthy there, and has not been seen at its baseline since: if it has since been far above it, or is often zero. And a swing through the baseline counts as another departure.

| alerts of 18,000 verdicts, in each 50 minutes | 4fb5333 | before | now |
| --- | --- | --- | --- |
| A poll a second, on and off for 100 s | 2,319, 0, 0, 0 | 4,756, 10,645, 12,083, 11,984 | 1,899, 2,408, 1,127, 187 |
| A poll a window, on for 200 s and off for 500 | 935, 3,062, 167, 0 | 1,729, 6,116, 10,358, 12,469 | 0, 0, 0, 0 |

**Test.** `TestTrafficThatGoesOnAndOffStopsAlerting`.

**Cost.** Such a metric still alerts until it is found restless, since a fall to zero is also what a dead line gives. The manual says to `ignore` it.
