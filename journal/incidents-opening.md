# When weak evidence opens an incident

**Problem.** A bound on each window's false discoveries is no bound on a day's. With 6,000 lines always broken, the alert
threshold is low, and false alerts are always new lines. The target is at most 5 false incidents a day, with an incident
within a minute for a weak fault that keeps alerting.

**Options.** Decisive evidence opens an incident at once under all of them. Weaker evidence must alert in n of 6 windows.
`go run ./lab/incidents --seed 21 day --rho 1,0.9,0.5,0` scores them all on the same windows:

| policy | false a day at rho 0 / 0.5 / 0.9 / 1 | delay of a steady weak fault | all incidents, rho 0 | events, rho 0 |
| --- | --- | --- | --- | --- |
| 1 of 6 | 0 / 105 / 13,569 / 13,007 | 0 s | 386 | 72,001 |
| 2 of 6 | 0 / 0 / 5 / 4 | 10 s | 421 | 32,095 |
| 3 of 6 | 0 / 0 / 0 / 0 | 20 s | 466 | 9,983 |
| **4 of 6** | 0 / 0 / 0 / 0 | 30 s | 301 | 1,792 |
| 5 of 6 | 0 / 0 / 0 / 0 | 40 s | 264 | 726 |
| 4 of 6, fitful lines apart | 0 / 0 / 0 / 0 | 30 s | 511 | 7,652 |

An earlier day (seed 7, before a small change to the rule) also gave no false incident for 3, 4 and 5 of 6, and up to 4 for 2 of 6.

**Chosen: 4 of 6.** Three is enough against false incidents here, but makes five times the events. Five is quieter still,
but more weak faults miss a window on the way and then wait over two minutes.

**What I had not expected.** The noise is not false incidents. It is true ones on lines that were always weakly broken, and
that pass the test by luck, one by one, for hours. Sending lone lines that come and go to the summary cut them from 413 to
203 a day at rho 0. The cost is that a new fault of that kind may get no incident of its own. The remaining 160 to 200
still outnumber the day's 100 new causes.

**What no option fixes.** With the noise held for six windows (`--hold 6`), every policy opened over 300 false incidents
in 72 minutes. A false alert that lasts a minute cannot be told from a fault that must open within one. Noise that a whole
port shares (`--noise port`) has not been measured.

**Storm cost.** `BenchmarkStorm` on two cores of a loaded machine took 560 ms and 226 MB for the first window of 2,000,000
alerts, and 266 ms and 105 MB once traces were merged in place. Before that change, a live run with a storm every fourth
window and the leader killed every tenth had its worst event at 2.69 s. That run was not repeated.
