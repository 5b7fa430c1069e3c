# A large daily cycle alerts

Found by the tester of the detector's fixes. No release has it. Partly open.

**How it showed.** A few temperatures that swing by 15 degrees among steady ones alerted every day. So did margins that swing by 8 dB, and a noisy gauge's evening rise.

**Cause.** The [rules for slow faults](../slow-faults.md) take the way out for a decay, or a small step. They stay, since without them a decay of 16 dB reads healthy for good.
A first fix followed the swing by the baseline, which stands still in an alert. Beginning no step while the level moves only cut 2,345 false alerts to 2,142.

**Fix.** Every window is followed, and a swing that was slow both ways is learnt. It holds to about its depth, at its hours, and for four days. Only a swing that alerted changes the depth.
A gauge with no bad direction that swings for most of a day is freed from both rules.

**Still open.** The first swing alerts, also after a move. A delay that trebles alerts on later days too. So does a gauge that trebles within hours, as in 0.5.0. A freed gauge's slow decay is missed, as in 0.5.0.

**Tests.** `TestALargeDailyCycleIsLearntFromItsFirstWholeSwing`, `TestASignalsCycleHidesNoOtherFault` and the rest of `cycle_test.go`, which has the known issues too.

**Cost.** A signal that sticks at the bottom of its swing alerts only when the swing is overdue, about half a day later. A slow fade that comes at the same hours every day alerts once.
