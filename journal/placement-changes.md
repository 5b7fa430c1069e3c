# Moving lines and seats without losing a fault

A collector calibrates on its own data. If it first sees a line during a fault, the fault is its baseline, and it then
reports the line as normal: an honest collector acting as a liar.

| option | verdict |
| --- | --- |
| Warm up for a fixed time, then switch | Loses every fault that began before the move, and blinds lines whose new collectors get no samples. |
| Hand baselines over from the old committee | Lets other collectors shape an honest one's test. Not built. |
| Change a committee only while none of its lines alerts | With 2,000 faults in 571 committees, 3% of committees qualify at any time. A rotation would never end. Not built. |
| Hold troubled lines back, and cap the seats that change under a fault | Shipped. |

A cap on each step is not enough, because steps add up. So each epoch carries, for a line that keeps alerting, the seats
that never saw it healthy, and the cap of (k-1)/4 applies to those. The price is that the line can outvote 5 liars of
21, not 10, until its fault ends.

Time alone does not show that a collector is warm, so collectors rehearse the staged epoch, and the leader waits for them.
Programs that report in JSON do not rehearse, and are trusted once they have been heard.

## What the drill found

`TestARotationWaitsForAFault` rotates a real cluster under a lasting fault. It failed twice.

1. The fault was lost. After 224 windows the collector's p-value underflowed a float32 and read as no verdict. We had counted only
   *alerting* lines against the cap, so the rotation went on, and the new members learnt the fault. Both are fixed: a line that goes blind keeps its mask.
2. It stalled with 8 seats left to draw, where we expected 10. That number was wrong to expect, since a member can draw its own seat again.
   But looking into it showed that a member shuffled to another seat of the same committee escaped the mask. A test over 200 seeds confirmed it, with 9
   witnesses where 10 are due. The drill now checks the witnesses themselves.

## Witnesses that are not

The cap counted every member who kept a seat as a witness. Four new drills each lost a fault, with no line reading as blind:

| drill | why the alert ended |
| --- | --- |
| Two of five lose their baselines, and a third is replaced | The cap allowed one seat, and there was none to spare. |
| One of five lies and one is down; a fault begins during an heir's warm-up | The same. |
| A line is blind for two steps of a rotation, and comes back faulty | Only the last step's newcomers were masked. |
| A line has a fast metric and a slow one | The fast one's verdicts made it look warm. The rehearsal now asks for both. |

| option | verdict |
| --- | --- |
| Mask newcomers for blind lines too | One dead line would stop its committee's rotation for good. Not built. |
| Tell collectors which lines alert, so that they refuse to learn them | Lets other collectors shape an honest one's test. Not built, though they now [abstain](placement-standing-faults.md). |
| Refuse a baseline that is far from the collector's other lines | It could only blind the line, and would blind healthy lines that are unusual. Not built. |
| Ask who really reports each clear fault, and keep a majority of them | Shipped. An alert's strength says how many report it, so few need asking about. |

**Wrong guess.** That the last record would always say who reports. The leader plans a step as soon as an epoch starts,
when that record is still the old epoch's. It then staged a step that it could never activate, and a later change joined it and
waited too. It now waits a window. A step that the leader staged by itself is also drawn again if a fault begins under it.
One that an operator staged is not, since its seats cannot be told apart from what was asked for: it waits, and so does all that joins it.

## Churn

`go run ./lab/placement churn`: 2,100 collectors, 10% lying, k = 21, 260 weeks, 20 fleets a row. Each week 0.5% of
the honest are replaced, and 5% of the liars outside their best committee leave and come back.

| policy | fleets captured | most liars in a committee | collectors with a seat at the end |
| --- | --- | --- | --- |
| Vacancies are filled from a pool of newcomers | 20 | 5.8 to 11 | 2,100 |
| A newcomer displaces a random member | 19 | 6.0 to 10.9 | 2,100 |
| Shipped, with honest machines swapped by `replace` | 0 | 6.0 to 6.8 | 1,974 |
| Shipped, with every swap made as a removal and an enrolment | 0 | 6.2 to 3.9 | 537 |

Displacing a random member looked like the fix, and is none: it still gives a returning liar a new draw, while those in the
target stay put. Only denying the draw works. The last row is its cost. An operator who never names a successor
ends with a quarter of the fleet in use. After seeing that, we made `apply` refuse to close a committee while doubtful spares wait, unless the risk is accepted, and added `--trust`.

## At full size

At 2,000,000 lines, each new revision makes 12,000 collectors fetch their assignments. In our first run the aggregators built
those on both of their cores, and the leader changed about 2.5 s after almost every stage and activation: 13 elections in 22 windows, with none
deferred, and a peak of 2.0 GiB. Building them one at a time gave no election in 14 windows, and 1.1 GiB. One run each, at low priority on a loaded machine.
