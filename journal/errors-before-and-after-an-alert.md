# Errors, before an alert and after a repair

**Problem.** On lines with bursty errors, healthy p-values were small too often. The [scoreboard](../audit/scoreboard/README.md) showed that every such window that we traced followed a repair. There were three causes:

- A harmless burst in the first poll after a flood continued the flood's run. Three errors had a p of 1e-10.
- A restart gives no rate, so the flood's verdict stood for two more polls.
- Pooled evidence stood through four of a sparse fault's usual pauses.

At the other end, bursts that came ten times as often read healthy for 16% to 59% of an 8-hour fault, and were often learnt.

**Choice.** A poll with an eighth of the errors before it starts a new run. A restart with few errors since ends the verdict. Evidence stands for one usual pause. In each case the line is blind, or healthy if nothing is in doubt.
From 6 nats of evidence, a line is blind too. One new count, of the minutes that have any errors, can blind a line and never alerts.

In a test with floods on a third of the lines, 48 and 60 of 525,624 healthy p-values were at most 1e-7, at two rates of bursts. Now none is.

| `--quick`, unused seed 11: tenfold rise | reads healthy | median delay | missed of 24 |
| --- | --- | --- | --- |
| Bursts, polled every 10 s | 30% to 8% | 1,108 to 1,220 s | 4 to 4 |
| Bursts, each minute | 33% to 5% | 2,205 to 2,794 s | 4 to 1 |
| Bursts, every 5 minutes | 24% to 8% | 4,180 to 5,380 s | 1 to 1 |
| Rare errors, each minute | 1.3% to 0.5% | 186 to 292 s | 0 to 0 |

Alerts come later because a weak one is now blind. Over all kinds of errors, 22 more lines in a million are blind. Two thirds of them are young lines at polls of 15 minutes.

**Options.** These are of sparse faults on seed 1, before the count of minutes. False lines are scaled by the run's own rate of faults.

| evidence stands for | false lines | faults' time that is blind |
| --- | --- | --- |
| Four pauses, as before | 12.2 | 5% |
| One | 3.3 | 13% |
| Half | 2.0 | 14% |
| None | 1.3 | 15% |

With half a pause, a burst in every third poll no longer alerted throughout, which a test requires. Blindness from 4 nats gained one point of healthy time, and made motors blind 2 to 27 times as long.

**What failed.** Counting bursts of the size that the errors' spread shows found the tenfold rise best, at 2% to 4% healthy. But a motor's first runs looked like a fault, were never learnt, and kept half of such lines blind: 1,595 lines in a million, against 125.
Counting the minutes with errors would have blinded every busy line after an upgrade, since old baselines have none. So it counts those without.

**Left.** An alert for sparse errors still outlasts its repair by about one pause. A count for a quarter of an hour keeps its verdict through the poll at its restart, since that period may have only just begun.
