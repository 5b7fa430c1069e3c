# A noisy light that stops is not missed

**Found by** the tester of [another fix](one-repeat-blinds-steady-signals.md), which brought it back. It ran on real processes.

**How it showed.** Lights in steps of 0.01 dB, with noise of 0.1 dB, stopped after 100 polls while their links stayed up. Of 10 lines, 4 read healthy. Before that fix none did. 0.5.0 has this bug too.

**Cause.** A series must itself have come unchanged three times before it is missed.

**Open.** The fix stays, since without it one reconnection blinds steady lines. No other was tried.

**Test.** `TestKnownIssueANoisyLightThatStopsLeavesItsLineHealthy`.
