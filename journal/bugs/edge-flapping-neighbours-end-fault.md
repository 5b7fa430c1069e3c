# Neighbours that flapped ended a line's fault

Found by the tester of the collector.

**How it showed.** After 18 of 40 lines had flapped three times, every line read as healthy at 30 times its delay.

**Cause.** The metric was switched off for all lines, and their probes alone then called them healthy.

**Fix.** It is switched off only for the lines that keep alerting. Those are blind while they are off their baselines, and alert once that has lasted eight times as long as ever before.

**Test.** `TestFlappingNeighboursHideNoFault`, which has a second metric.

**Cost.** On a metric that is useless for most lines, each line alerts up to three times before it is left out.
