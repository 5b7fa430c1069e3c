# Escorts kept a healthy modem blind

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** A modem that answers 10 pings in each 5 s stayed blind for good.

**Cause.** Escorts used up the period, so the next probes were lost, which brought more escorts.

**Fix.** Escorts that keep proving nothing rest for an hour. Counting only lost turns left 5% blind with periods of 2 s.

**Test.** `TestEscortsDoNotKeepAPeriodicModemBlind`.

**Cost.** Loss that begins within that hour, as after a flood, is only blind until it ends. In the worst case of the test, 38 of 600 verdicts are blind, against 13 with no escorts.
