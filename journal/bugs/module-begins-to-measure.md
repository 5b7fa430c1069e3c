# A module that begins to measure its light alerts

**Found by** the tester of [another fix](light-at-zero-reads-healthy.md), which brought it back. It ran on real processes.

**How it showed.** Two lines whose links were up read 0 dBm, and then -7.3 like their neighbours. Both alerted to the end of the run, as in 0.5.0. Before that fix, neither did.

**Cause.** A light at 0 whose link is up is taken for lit, so the first true reading is a fall.

**Open.** The fix stays, since without it a real fall is learnt as normal.

**What failed.** No verdict was given on a light that leaves 0 for within 2 dB of another line's. The 59 false alerts in 60 windows became 59 blind ones, which still need an acceptance. It was dropped, since a real fall to any neighbour's level gives the same samples, and would lose its alert.

**Test.** `TestKnownIssueAModuleThatBeginsToMeasureItsLightAlerts`.
