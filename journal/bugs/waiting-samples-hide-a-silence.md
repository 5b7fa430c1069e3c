# A healthy line alerted after a clean restart

**Found by** CI, where `TestFaultsThatBeginWhileACommitteeIsBlindOutliveAMove` failed once on a busy machine.

**How it showed.** A line that the drill never broke was blind in one window. It had been a clear fault since its collectors came back, and went on alerting.

**Cause.** Not the load. The drill's samples follow the clock, and a replay of those windows failed in the same line and window. The line had drifted by 0.07 dB in a stop of 35 s.
A baseline may catch up with such a drift in the first window after a silence of 24 windows. But the samples that [had waited at the stop](edge-clean-restart-loses-waiting-samples.md) counted in that window, and pulled its median back.
Only samples under a minute old do so, so it takes windows under 2.5 s.

**Fix.** Samples from before a silence are tested by themselves first. A fault in them still counts in that window.

**Test.** `TestSamplesThatWaitedThroughASilenceDoNotHideIt`. The replay of the drill failed 2 of 2 times without the fix, and passed with it.

**On the way.** A plain gap in the same samples showed nothing, in 60 tries.

**Cost.** None.
