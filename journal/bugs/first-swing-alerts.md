# The first swing of a daily cycle alerted

Found by the test of the fix for slow decays, which caused it.

**How it showed.** A margin that sinks by 9 dB each day alerted for hours on its first. A delay or a load that trebles alerted every day.

**Cause.** Its way out looks like a decay.

**Fix.** The line is [blind while it could be either](../blind-until-time-tells.md). So it is in a known swing that its baseline cannot follow.

**Tests.** `TestTheFirstSwingOfALargeDailyCycleDoesNotAlert`, `TestAFirstSwingHidesNoFault`, `TestANoisyGaugesFirstEveningRiseDoesNotAlert`, `TestADelayThatTreblesEveryDayDoesNotAlert`, `TestAQuickDailyCycleAlertsOnlyOnce`.

**Cost.** A slow decay alerts up to 13 hours after it began, and is blind from the time at which it used to.
