# An upgrade took a receiver at 0 dBm for dark

**Found by** the fourth tester of upgrades, on real processes. It came with [a fix](dark-receiver-reads-zero.md) after 0.5.0.

**How it showed.** 0.5.0 had learnt an OpenConfig input power of 0 dBm. It fell to -8 dBm, about ten polls after the upgrade. The line read healthy, and its repair alerted.

**Cause.** The profile no longer calls that metric `signed`. So the light had to show again, over 20 polls with its link up, that it is not dark.

**Fix.** When a metric's terms change, a light with a warm baseline at 0 is lit at once if its line is up.

**Test.** `TestALightThatWasLearntAtZeroIsStillLitUnderNewTerms`, and `audit/outside/upgrade_metrics.py`.

**Cost.** A dark receiver's repair alerts if its link comes up just before the upgrade, and its light just after. It did in 0.5.0 too.
