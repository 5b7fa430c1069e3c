# An upgrade still took a lit receiver for dark, if its metric's terms had not changed

**Found by** the tester of the fixes of verdicts, on a cluster upgraded from 0.5.0. It was in no release.

**How it showed.** `rx_power_dbm` fell from 0 to -8 dBm 15 polls after the upgrade. It read healthy, and its repair alerted. On 0.5.0 alone the fall alerts.

**Cause.** A light that 0.5.0 had learnt at 0 was kept lit only when its metric's terms changed, as OpenConfig's did.

**Fix.** That rule runs for every metric as baselines are loaded.

**Test.** `TestALightThatWasLearntAtZeroIsStillLitUnderTheSameTerms`.

**Cost.** One pass over the lights at a start.
