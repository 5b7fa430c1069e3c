# A large daily cycle alerts

Found by the tester of the detector's fixes. No release has it. Partly open.

**How it showed.** A few temperatures that swing by 15 degrees among steady ones alerted every day. So did margins that swing by 8 dB, but not by 6.

**Cause.** The [rules for slow faults](../slow-faults.md) take the way out for a decay, or a small step.

**Fix.** A gauge with no bad direction and no stated tolerance is freed from both rules once it has gone that far and come back as slowly.

**Still open.** Its first swing alerts. A signal's always does, since freeing it would hide a fault that comes with every rain. A noisy gauge's quick rise is held as a step, and so may never be learnt.
Beginning no step while the slow level is already moving only cut 2,345 false alerts to 2,142, and was dropped. The rules stay, since without them a decay of 16 dB reads healthy for good.

**Tests.** `TestADailyCycleThatHasBeenSeenOnceDoesNotAlert`, `TestADecayThatWasRepairedAlertsAgain`, `TestKnownIssueALargeDailyCycleAlerts`, `TestKnownIssueANoisyGaugesEveningRiseAlerts`.

**Cost.** A freed gauge's slow decay is missed, as in 0.5.0. A line that moves must show its cycle again.
