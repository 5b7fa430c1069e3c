# A fault that a tighter tolerance found never ended

**Found by** the fourth tester of upgrades, on real processes. The code is in 0.5.0 too.

**How it showed.** A light had fallen by 8 dB under 0.5.0, whose baseline followed it. The new profile gave it a tolerance of 2 dB, so it alerted. It went on alerting after its repair. Lowering a `tolerance` in the config did the same.

**Cause.** The size test measures a value from the level, in rungs, and then adds how far the level has drifted from its anchor. Every value that is better than the level is on the lowest rung. So a drift of over the tolerance made any value a fault.

**Fix.** The lowest rung is no evidence.

**Test.** `TestAFallThatATighterToleranceFindsEndsWithItsRepair`, and `audit/outside/upgrade_metrics.py`.

**Cost.** None known.
