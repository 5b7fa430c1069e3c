# Totals of an unknown kind

**Problem.** A series that lay still in its warm-up is taken for a gauge, so a slow total's first step was a clear fault. Three rarer cases alerted where a fault gives the same samples.

**Choice.** A line that cannot be judged is blind.

| case | now |
| --- | --- |
| The high word of a total | Its name shows a counter. Under another name, a step from 0 to 1 is an alarm's flag until some line counts to 2, as before. |
| Steps on a twentieth of the lines, which have only ever risen | Blind until the kind is settled |
| A counter that had restarted at every poll, and stops doing so | Blind until it is accepted |
| A counter that restarts under an idle one's number | Blind until it rises, or is accepted |
| A sender of deltas that restarts on its beat | Traffic no longer alerts. Errors still do: real floods are reckoned over 10,000 times as common. |

By the [scoreboard's frequencies](../audit/scoreboard/README.md#frequencies), the third and fourth remove 0.04 false incidents a day from a million lines, and turn 0.006 faults blind.
In `lab/detectors calibrate --lines 1000 --seed 5151 --noise error-counter`, healthy windows at 1e-12 fell from about 2,000 to none.

**What failed.** A gauge that had added up for 24 polls was at first read as a counter by itself. The scoreboard's mirror, a real climb, then read healthy for up to 88% of its time, and alerted after its repair.
That rule also took a missing reading, and a count that grows from nothing each morning, for such a counter.
A rule to end the alerts for first steps, once a line had counted to 2, changed no figure. They ended already, so it was deleted.

**Left.** With 20 lines, that calibration is still far from valid in a collector's first minutes: too few lines show what the metric is.
