# A move cleared a fault whose metric had stopped

Found by the tester of the collector.

**How it showed.** A line's light fell, and then was no longer reported. After a move its temperature alone made it read healthy.

**Cause.** The trial of inherited baselines counted any metric's verdicts. An inherited fault was not held as a collector's own is.

**Fix.** One rule for heirs: a line is healthy only once each metric that could show its fault has been tested here.
A hand-over names the metrics that alert, the limits that are passed, and the metrics that have stopped. The heir holds the first two kinds as alerting until it finds them well.
It also rechecks the line, as after a crash: four polls of each metric that had not stopped, and 60 calm polls of each that needs counting.

**Test.** `TestAnHeirCallsNoLineHealthyWithoutTheMetricOfItsFault`.

**What failed.** An earlier fix watched the level of the fault during the trial. That passed the case, but not with a link in place of the level, or with a second fault that ended the trial. Its two tests of "still at the fault's level" are now one function, `departed`.

**Cost.** A line that was repaired during a move is blind until its slowest metric has had four polls.
