# A crash lost confirmed causes

**Found by** a tester, as `edge-crash-loses-confirmed-cause`.

**How it showed.** After a crash, a cut line was off on its earlier hang-up, and 15 lines that were off paged.

**Cause.** A cause that is sent once lived only in the baselines, which are saved every five minutes.

**Fix.** It goes into the state log before its write is confirmed. So does a line's downtime when it goes off or comes back, or a replayed cause would hide a later cut. See [the design](../off-needs-proof.md).

**Test.** `TestACrashNeitherLosesACauseThatWasSentOnceNorRevivesOne`, and `TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts`.

**Cost.** Such a write waits for a sync. A return is synced just after its window, so a crash in that moment can still lose it.
