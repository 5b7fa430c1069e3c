# One line's repeat blinded others whose signal was steady

**Found by** the tester of the fixes of states, on real processes. The fix for stopped gauges caused it.

**How it showed.** Senders left out unchanged values. One reconnected, and another line went blind. Also, a line whose light had stopped read healthy for a poll after each restart.

**Cause.** Whether unchanged values are sent was noted once for the whole metric, from one sample, and was not saved.

**Fix.** Each series counts its own repeats that fall on a poll, and needs three. The count is saved.

**Test.** `TestAnotherLinesRepeatsDoNotBlindOneThatLeavesThemOut`, `TestAStoppedSignalIsStillMissedAfterARestart`.

**Cost.** Eight bytes for each series. A noisy signal takes longer to repeat itself, and is not missed until it has.
