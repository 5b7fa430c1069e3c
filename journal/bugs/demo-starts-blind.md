# The demo's first windows were blind

Found by the project's CI.

**How it showed.** `TestEndToEnd` lost the clear faults of its first ten windows.

**Cause.** A collector now opens its window before it polls, so that stale writes are dropped. That dropped the past with which the simulator warms a collector up.

**Fix.** The simulator opens the first window of that past.

**Test.** `TestEndToEnd`.

**Cost.** None.
