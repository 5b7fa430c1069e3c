# Blind until time tells

**Problem.** Several faults give the same samples as a healthy line for hours: a decay and a daily cycle, a partial repair and less demand.
The test chose at once, so one of each pair was wrong. [Earlier attempts](detector-cycle-fixes-tested.md) made such lines blind with no end.

**Choice.** A line is blind only for as long as a daily cycle could explain it: 13 hours if it has not turned, and a day in all. Then it alerts.
Inside the test it is a fault throughout, so nothing is learnt from it. A jump, or an alert that has been told, ends the wait.
[A later test](baseline-fixes-tested.md) limited the wait for a swing, and for traffic, to a baseline's first day.

**What failed.**

| attempt | result |
| --- | --- |
| Look for a jump only in windows that alert | A fall of 5 dB during a known swing stayed blind for hours. The smoothed level had caught up by then. |
| Smooth across a gap | A fall during a crash passed for a swing's way back. |
| Measure a swing's depth and speed in its home's tolerance | A load that trebles still gave 1,557 false alerts. In the tolerance of its own level it gives none. |
| Turn within 12 hours | A deep swing leaves home early, and alerted on its fourth day. |
| Call it weather only if other lines have been away for 18 hours | The most exposed of a third of the lines alerted. Now a line that breaks its own record counts too. |
| Stop learning errors at any sign of 3.5 times the rate | No fourfold rise was learnt, but a tenfold evening rise gave 367 false alerts where there had been none. So the old rate now decides only blindness. |
| No verdict on a flood that only a short history excuses | The alert came no sooner, and at 10 s polls the line still read healthy in between. |
| End an alert for partial loss after three of its usual gaps, and not four | Alarms after a repair fell only from 7.6% to 5.9% in the drills at 60 s. Three fewer held their alerts, and a trickle of errors read healthy in its lulls. |

**Measured.** The trial and the drills show that little else has changed.

| | before | after |
| --- | --- | --- |
| `audit/trial --seed 73019`, 86 of 86 stories: blind windows, beside 349 million healthy ones | 73,484 | 73,752 |
| Its healthy windows with p of at most 1e-7 | 16 | 16 |
| Its failing cases | 721 | 721 |
| Drills at 60 s polls that are timely, held and valid, of 129 | 105, 126, 129 | the same |
| False alerts in two days of a 10 dB cycle on 30 lines | 14,775 | 0 |
| Blind windows there | 100 | 16,118 |
| `BenchmarkWindow`, timed alternately on an idle machine | 216 ns a sample | 218 |
