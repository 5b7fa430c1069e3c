# Rows and runs

Three known issues had one cause: several things fed one series, or one thing's series was handed to another, and the fault was learnt.

## Unlabelled rows with times of their own

The test takes the median of a train of samples, so one faulty row of five vanished. Rows were only recognised in declared metrics, and only when very close in time,
because repeated readings of one thing come in trains too. But those differ by chance, and rows differ in the same way in every poll.
So a train now counts as rows once its least and greatest values have stood still, far apart, in five more polls than not. The line is then blind, and says why.

Delays are left out by reasoning: the first ping of each train may be slow on a healthy line. Trains with even or long-tailed noise blind at most 4 of 360 windows in their test.
Rows that are spread evenly over the whole polling interval form no train, and are still read as one quick series.

## Targets that are polled in runs

Each run ended before the other target was seen beside it, so they took one series from each other for ever.

| change, each on top of the last | 2 targets in runs of 2, 3, 5 or 10, and 3 in runs of 2 or 4 | 2 channels in random order: stories that lose or delay the fault |
| --- | --- | --- |
| A stream that takes over twice within 128 polls, while all is well, gets its own series. | Still healthy between the faulty target's runs, and with runs of 5 blind in every fifth healthy window | 8 of 150 |
| A series that has come back after another stood in for it keeps its verdict through such a pause. | The alert is steady. Five of six had begun it within 60 polls. | 2 of 150 |
| Such a series hands its fault to no working sibling for 128 polls. | All six alert within 70 polls. | See below. |

The channels' column counts stories that read healthy in over 10 of polls 40 to 60 of the fault. That mixes slow alerts with lost ones, so the last measure was different:
healthy at any time, or never alerting, in polls 80 to 160. It was 28 of 200 stories before all three changes, and 0 of 200 after.

The last loss was a good channel that came back from a pause, counted as new, and so inherited its faulty sibling's alert and ended it. The faulty one then learnt its fault afresh.

**A wrong guess.** We expected a fall of 14 dB to alert within a few polls, and took the healthy windows before the alert for more of the bug.
A lone series on such a small, young collector needs 16 polls for a fall of 4 dB, and a target that has half of the polls needs twice the time.

With runs of 10, one healthy window in ten is still blind, as the link's state changes hands.

    audit/scoreboard/compare BEFORE --quick --seed 7411 '^cable|^link|^counter|^gauge'

No p-value differed in its 40 rows. It has no such feeds, so that only shows that ordinary ones are untouched.
