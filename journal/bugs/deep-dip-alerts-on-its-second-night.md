# A deep, smooth dip alerted on its second night too

**Found by** the scoreboard, on the seed 31413, and [traced later](../four-false-incidents.md).

**How it showed.** A healthy margin dipped by 14 dB over three hours each night. It alerted for two hours on its second night, though the manual says that a smooth swing is learnt from its first.

**Cause.** A step is a move away from the smoothed level. That lags a swing by its speed, so the middle of a deep one passed for a step. The dip was then kept as a habit, which needs two nights.

**Fix.** The level may lag by a further quarter of the way that the trip has gone. A step from home has gone no way, so it shows as before.

**Cost.** A step within a dip must be larger to count as one. A first version also [blinded steps near a dip](../four-false-incidents.md#the-price), which `TestAStepJustBeforeALearntDipAlerts` guards.

**Test.** `TestADeepSmoothDipIsLearntFromItsFirstNight`, which fails without the fix.
