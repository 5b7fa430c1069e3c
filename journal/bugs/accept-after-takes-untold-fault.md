# `accept_after` accepted a fault that had never alerted

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for daily cycles caused it.

**How it showed.** With `accept_after: 4h`, a fade of 12 dB was blind for four hours, and then healthy for good.

**Cause.** The wait counted as time in alert.

**Fix.** It counts from the end of the wait.

**Tests.** `TestAcceptAfterCountsFromTheEndOfTheWait`.
