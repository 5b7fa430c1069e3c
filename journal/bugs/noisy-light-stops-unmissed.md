# A noisy light that stops is not missed

**Found by** the tester of [another fix](one-repeat-blinds-steady-signals.md), which brought it back. It ran on real processes.

**How it showed.** Lights in steps of 0.01 dB, with noise of 0.1 dB, stopped after 100 polls while their links stayed up. Of 10 lines, 4 read healthy. Before that fix none did. 0.5.0 has this bug too.

**Cause.** A series must itself have come unchanged three times before it is missed.

**Fix.** It is also missed once it has come in 60 polls in a row. If its sender leaves out unchanged values, it hardly ever has one, let alone three in a row. A light that stops sooner is still **open**.

**Tests.** `TestANoisyLightThatStopsIsMissed`, `TestANoisyLightWhoseUnchangedValuesAreLeftOutIsNotMissed`, `TestKnownIssueANoisyLightThatStopsInItsFirstPollsLeavesItsLineHealthy`.

**Cost.** If such a sender's signal moves in 60 polls and then holds quite still, its line is blind until the next sample. Each of those 60 samples reads its series once more.
