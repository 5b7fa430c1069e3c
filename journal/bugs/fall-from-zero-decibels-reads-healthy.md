# A fall from 0 dBm read healthy if no line was under zero

**Found by** the fourth tester of upgrades, on real processes. In 0.5.0, OpenConfig's input power did not have it, but guessed names such as `tx_power_dbm` did.

**How it showed.** All of a collector's lines had a light of 0 dBm and a link that was up. One fell to -8 dBm and read healthy. Its repair alerted.

**Cause.** A series that is mostly 0 was taken for a count of events, which is not tested for a fall. Only `signed`, or another line's level under zero, turned that off.

**Fix.** A gauge that rests at 0 dB is never taken for that. It was not enough to do so only once it is under zero: the low side then had no healthy past, and took the fault for its usual share.

**Test.** `TestAFallUnderZeroDecibelsAlertsThoughNoLineHasBeenThere`, and `audit/outside/upgrade_metrics.py`.

**Cost.** None known. At first it took in every gauge in decibels, which [deafened other lines](flapping-signals-deafen-other-lines.md).
