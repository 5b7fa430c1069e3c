# Faint faults, or harmless shifts

**Problem.** The demo's faint faults alerted in 60% of their windows under the first release and 9% under the second. We did not know which of a dozen changes had done it.

**Finding it.** I gave the lab's `night` the demo's own faults (`--demo --lines 20000 --seed 3`) and switched guards off one at a time.

| guards on slight shifts | 200 windows | 1,200 windows |
| --- | --- | --- |
| All, as released | 11% | 12% |
| No presumption in small pools | 17% | 13% |
| Nor in a pool's first 96 windows | 26% | 14% |
| Nor any excuse from shifts that were seen to pass | 63% | 68% |

So it is all one thing, and I had been wrong to suspect the heavier tails too. The demo's faint fault is a flat change of a few percent that mends itself in 3 to 18
windows, on 6 line-windows in 10,000. The lab's harmless `long-bursts` is the same at 5 in 10,000. No test can hear one and be valid on the other.

**Options.**

| option | for | against |
| --- | --- | --- |
| Drop the excuse | 68% of faint faults | Three noises go back to as much as 310 times their allowance |
| Presume shifts only on collectors of 1,000 lines or more | On 30 lines the median noise needs 2.5 times the oracle's fault, not 7.3; on 300, 2.2 and not 5.6 | On 30 lines `long-bursts` gave 390 windows at 1e-12 in 1.4e6, where it had given none; on 300, 82. No case of the outside trial changed its verdict. |
| Excuse only if one-window shifts are seen too | The demo's faults last three or more, so it would pass | Only because of how the demo is written. Not built. |
| Keep the default, and let a metric state its `tolerance` | 57% to 62% with a tolerance of 0 (45% since [a later fix](detection-outside-trial.md)). It also covers shifts that last for hours, which the excuse never did. | Needs a config line |

I built the second, and took it out again: it is one condition on the pool's size, so it is not kept in the lab. I chose the last. The bound on false alerts is promised and
faint faults are not, and only an operator knows whether half a decibel matters. The examples now state tolerances.

**Not tried.** Adding up evidence over several windows. Faults too faint to start an episode teach the tails, so at any real rate of them the gain would cancel.
Twice the oracle's fault stays missed on 20 of 44 noises. For spikes and bursts, some hundred top scores cannot tell an exponential tail from a power law, and the oracle is told.
