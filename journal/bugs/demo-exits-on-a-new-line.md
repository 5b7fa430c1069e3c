# The demo ended when a line was added

Found by trying the console and the commands at 0.5.0.

**How it showed.** With `demo --windows 0` running, a put of the line `new-1` was confirmed. The demo then exited with "is not synthetic", and ended its cluster.

**Cause.** The fleet and the scorer took each line's id from its name, and failed on any name but `line-N`.

**Fix.** Every line that the simulated world lacks gets one id past its last. Such a line has no data, so it is blind. That includes `line-07`, and numbers beyond the world's.

**Tests.** `TestLinesThatWereAddedByHandHaveNoData` and `TestAnAlertOnALineThatWasAddedByHandIsFalse`. The real demo then ran to its end with both sources.

**Cost.** None.
