# Gauges, tested

**Problem.** After [one answer in every form](one-answer-in-every-form.md), two tests failed, quick decays read healthy for longer than in the release, and daily swings still kept the scoreboard's FDP for gauges near 50%.

**Method.** Each false incident and missed fault of the scoreboard's seed 301 was traced. The changes were tuned on that seed, and weighed on another.

## Causes, and what each change did

Figures are for each million lines, on seed 301.

| cause | change | by itself |
| --- | --- | --- |
| A line that was tested against an anchor in other units raced against a vote that waited eight windows. The test had become a window quicker. | The vote does not wait. It was already taken back if the others proved slow. | One false alert, and then none. |
| A young signal's falls taught nothing, and so neither did its glitches. A pair of them had a p-value of 1e-27. | A lone 0 teaches at once. Any other lone sample teaches once 16 windows have shown no second. | `snr-glitch` had 6 healthy windows under 1e-7 in 4 million, and then none. |
| At polls of 15 minutes the smoothed level lagged so far that every quick swing had a step. | There, a step is two tolerances between two polls. The way back is timed on the samples. | False incidents on DSL at those polls fell from 1,517 a day to about 260, with no more faults missed. |
| A decay that was repaired during a mild dip seemed to come home slowly. It was learnt as a swing, and hid the next day's decay altogether. | A way back that regains half the depth in one window is a repair. | A decay of 8 dB read healthy throughout, and now alerts. |
| A delay that warmed up in its evening had its home halfway up the swing, so no swing left home or came back. | A delay's home is the least level of its first day. | False incidents at polls of 1 and 5 minutes fell from 504 a day to 15. |
| A quick decay read healthy from the profile's tolerance to 4 dB or more. | A signal is blind once it has lost its tolerance within an hour, and is half a tolerance beyond its own record. | At polls of 5 minutes, such decays read healthy for 19% of their time, against 26%. |

## Before and after

    audit/scoreboard/compare 001caef4 --quick --seed 7707 --liars none --polls 10s,1m,5m,15m '^dsl|^cable|^light-(step|dec)|^delay'

| | before | after |
| --- | --- | --- |
| False incidents a day | 2,119 | 328 |
| Healthy lines that alert | 135 | 6.5 |
| FDP | 53% | 5.0% |
| Missed faults a day | 22 | 18 |
| Faults' time that reads healthy | 14.4% | 12.1% |
| Healthy lines that are blind | 323 | 472 |

The 328 rests on 86 incidents, and 280 of it on three. The scoreboard does not score a line's first day, on which a quick swing still alerts. That now includes a delay that warmed up at its height.

## What failed

| attempt | result |
| --- | --- |
| Blind every signal that loses its tolerance within an hour | About 700 more healthy lines were blind, for every ordinary nightly dip. The record keeps that under 100. |
| Blind it even when its p-value is small | Such p-values often alert, so twice as many steps were missed. |
| Find no steps at all between slow polls | 7 of 72 faults were missed, since they were blind at a dip's hours. |
| Take a signal's best level of its first day as its home too | 16 of 216 faults were missed, against 10. |
| Let a young signal's first fall teach | Faults of two polls deafened other lines again. |

**A wrong guess.** That a delay's swings had steps, since its noise grows in the evening. Allowing for that changed nothing.

## RSRP

The release knew no unit for RSRP, so it tolerated a tenth of the level, about 9 dB. At a signal's usual 2 dB, handovers of 3 alert. So 4 is a fact about the metric and no loosening, and every profile's RSRP now has it.
A handover of 6 dB alerts while it lasts: 12 of 100 made-up lines did within four hours, against none in the release. A fault of 6 dB gives the same samples.
