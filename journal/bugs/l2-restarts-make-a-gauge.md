# Restarts made a counter a gauge (L2)

Found by the code reviewer.

**How it showed.** 8,593 false clear alerts in a day on a traffic counter, and a deaf error counter.

**Cause.** That of [the restart loop](detect-restart-loop-makes-a-gauge.md).

**Fix.** The same.

**Test.** `TestARestartLoopMakesNoGauge`, which also asks that a later fault be found.

**Cost.** The same.
