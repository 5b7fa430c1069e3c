# Small steps, short outages and spells (K10, K15, K16, W26)

Found by the project's own trials, and the review of weakened tests. One was mended in part. For the rest, these are the numbers.

## A step of a few times the noise, at one sample a window

**Cause.** A metric of which nothing is known got twice the margin, in case it is a random walk, however long it had shown that it is none.

**Fix.** After an hour of white noise, on the line and on its neighbours, it gets the usual margin.

| of 20 lines that alert within 100 polls, on a step of | 3 times the noise | 4 | 5 |
| --- | --- | --- | --- |
| Before | 2 | 12 | 20 |
| Now | 7 | 20 | 20 |
| With a level that is four times as slow to follow | 12 | 20 | 20 |

The last was not kept: the level would lag behind a daily cycle, and it still misses two in five.

Learning nothing while the count has evidence was tried too. From an evidence of 1.5, 3 and 4.5, it found 19, 17 and 16 of the 20 at three times the noise.
But each time a healthy line alerted in `TestNoiseThatGrowsWithUseIsNoFault`, since a baseline that waits also stops following growing noise. So it was not kept.

**Cost.** Obvious faults are clear in fewer of their windows in two of `audit/trial`'s stories: `lte-cqi` 78.8% for 80.6%, and `wifi-rssi` 91.7% for 92.0%. 4fb5333 had 73.6% and 90.4%. The real traces were not run again.

**Test.** `TestAStepOfFourTimesAWhiteNoiseAlertsAtOneSampleAWindow`. Still open: `TestKnownIssueASmallStepAtOneSampleAWindowIsMissed`.

## What no valid test can find sooner

| fault | the healthy line with the same samples | the least valid p-value |
| --- | --- | --- |
| An outage of three slow polls | One that loses 1% of its probes | 0.01^3 = 1e-6. A clear fault needs six polls. 2 million such lines, polled once a minute, have two such runs a minute. |
| A delay that less than doubles | One in a spell, whose mean length is 40 s | A spell that begins with a chance of 0.1 lasts t with 0.1 exp(-t / 40 s). That is 1e-7 at 553 s, and 1e-9 at 737 s, which is the 12 minutes that the test takes. |
| A fall after short outages of 59 of 200 lines | One of those lines | They began once in 700 polls, and 30 went on to a second. That none of 30 reached a third bounds the chance of going on by 0.1, with 95% confidence. Then 1e-12 takes 11 polls, and the test takes 10. With a tolerance, it is clear at once. |

## A rise of an erratic metric

**Tried.** A rise to 100 times the level was tested. `audit/trial`'s healthy story `octets-home` then had 51,399 of 2.5 million windows at 1e-9, where it has none. Its downloads are such rises.
