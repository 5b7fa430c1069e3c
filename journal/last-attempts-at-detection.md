# Last attempts at the known issues of detection

**Problem.** Several wrong answers had been given up with no attempt at a fix.

**Choice.** A fix was built for each. It was kept only if it took no alert from a real fault, and blinded no line in the labs. Each bug's file has its numbers.

| bug | result |
| --- | --- |
| [Tolerated faults in a move](bugs/tolerated-flood-outlives-undo.md) | Fixed |
| [A noisy light that stops](bugs/noisy-light-stops-unmissed.md), [a trunk that surged](bugs/surged-trunk-hides-its-fall.md), [a counter that wraps](bugs/wrapping-counter-hides-its-fall.md), [a swap with an idle counter](bugs/idle-counter-takes-a-busy-ones-number.md) | Fixed in part |
| [A first surge or long download](bugs/first-surge-alerts.md), [a counter that stops restarting](bugs/counter-stops-restarting.md), [a relabelled link](bugs/two-relabellings-hide-a-dead-link.md), [deltas](bugs/feeds-that-look-like-others.md), [a module that begins to measure](bugs/module-begins-to-measure.md), [alerts after a repair](bugs/evidence-outlives-repair.md) | Dropped: a real fault loses its alerts |
| [Other gauges that stop](bugs/stopped-gauge-reads-healthy.md), [a light at zero](bugs/light-at-zero-reads-healthy.md) | Dropped: healthy lines go blind, or alert |

**Measured,** with the unused seed 88417. Only 24 of the trial's stories were run on both builds: those of traffic, light and cable. They were not written for these faults, so they show only that no harm was done.

| | before | after |
| --- | --- | --- |
| `audit/trial`: blind windows, beside 97 million healthy ones | 62,269 | 62,269 |
| Its healthy windows with p of at most 1e-7 | 0 | 0 |
| Its fault windows that alert, by story | 77.2% to 100% | the same in each |
| `lab/detectors drills --all quiet` | | the same in all 129 |
