# Open wrong answers: fixed, proved or left

Each known issue that gave a wrong answer was read again. It was fixed with one rule, made blind, or given its two worlds.

[A second person tested them](wrong-answers-tested.md).

## Edits

**A line that returns during a large put.** Its put copied the missing facts from the live table, and was then replayed on the shadow, over what the large put had given.
Making the put wait for the large one needs no new format, but would hold small edits for up to a minute. So the edit now names the former id, and each table looks the facts up for itself. A rename's address had the same flaw. That took command level 11.

**A large put of labels started again** at each small one, since keys said only that some label of a line was set. Keys for every label would make a large put several times larger.
Only the first 64 KiB of an edit's keys name their labels. That covers the small edit, which is the one that must be known.

## Kafka

Blindness until the whole past is read was not chosen: the reading begins again at each change of lines, so a feed with no states could be blind for ever.
Now the hour, and a move, end the search only for a line that shows life. One with only errors, or idle counters, sends what a dead link would, and stays blind.
A line that is alive on one interface and down on another is still read late.

## Rows

**Wrong guess.** A faulty row that is spread among others was thought to be lost in a median. A trace showed that its first step, of 18 dB, was learnt as the signal's last digit. Refusing that step fixed nothing by itself, since the noise then grew to cover the fault.
What tells a row from spikes is its exact beat. Five far-off readings on a beat of up to 16 samples leave the line blind, and stop its learning.

**What failed.** A look only at series with a bad sample in the last six missed a table of ten rows. And a fault whose noise brushed the far-off bound kept a beat by chance, so its line was blind after its repair. A reading between the two levels now ends a beat.

Trains of delays may now be rows too, but for their first ping. A fault there is a limit.

    audit/scoreboard/compare BEFORE --quick --seed 60317 --liars none --polls 1s,10s,1m,5m '^dsl|^cable|^light|^delay|^ping|^gauge'

Before that last change, false incidents, misses and delays stayed as they were in all 84 rows. Healthy blind lines rose by 0.03 in a million, of 353.
After it, on seed 60523, no p-value differed in 8 rows at 10 s and a minute. They include the cable's, which had most of that rise.

**Targets in runs.** The late alert was an error of the test, whose dots stood for any p-value over 1e-12. Those 19 windows have under 2.5e-8, which alerts among two million lines. Rounds of over 128 polls are a limit: a line that changes uplinks sends the same.

## Late samples

Alerts outlasted their faults on a starved fleet. That needs no starvation: a poller that lags by 3 s prolonged the alert of a link or a probe by a window, and one of 7 s that of a level.
Late samples count in the next window so that no fault is lost. But if their own window had a clear fault, nothing can be lost. They are then tested first, and the verdict rests on the rest.

**What failed.** Testing them apart halved the length that was learnt for a poller's batches, so a standing fault was blind between batches of 20 s. The whole batch now sets that.

    quorvet demo --real --lines 16000 --collectors 100 --per-line 21 --window 10s --windows 20 --seed SEED

Each build had one core for all its processes. The two ran at the same time, and changed cores between seeds.

| seed | false alerts before | after | mean FDP before | after | clear faults found before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 6021 | 55 of 315 | 17 of 341 | 19.2% | 3.8% | 76% | 88% |
| 6022 | 15 of 68 | 3 of 76 | 18.7% | 8.3% | 55% | 82% |
| 6023 | 4 of 220 | 0 of 201 | 1.3% | 0% | 96% | 93% |

How starved a run is varies much, so the last two columns show little. A first pair with 21,000 lines had 25 of 178 and 4 of 43, but the second shared its core with a compiler, and found only 20% of the faults.
The rest were not traced. A window that gets only late samples still alerts by them, as it must for a poller that always lags. The scoreboard's feeds are on time: on seed 60419, no p-value differed in 30 rows.

## Power cuts

Tickets in 20 cuts of a node, with a tenth of the gasps lost:

| a failed line waits while its node is going off | polled in 6 windows | in 30 |
| --- | --- | --- |
| Never (before) | 296 | 299 |
| If its port has at most four | 1 | 7 |
| **If its port has too few for a page** | 0 | 2 |

**What failed.** Where households keep coming and going, a node is always going off, and a broken line waited for minutes. The audit found that. Lines now wait only if far more go off than come back.

A cut inside an outage of the cluster paged, since late lists have no off lines. Skipping the alerts whose cause was awaited would have left the lost gasps to page, and collectors keep those reasons for an hour at most.
So collectors keep each line's latest spell without power, and the tracker asks a majority about a sample of each port before such a page.

## Smaller ones

- A last-down cause that has never been seen to change, beside failing pings alone, leaves its line blind from its second poll. Alerting there, as a running collector does, would ticket every household that is off at a restart.
- A proved fault of a line in doubt is logged if its metric is bad in one direction only. The close believes it on the same ground.

## The far-off rule and the test of successors

A build that printed each use of the rule ran `TestSuccessorsThatOnlyProbeWaitForTheirPollers` 40 times, with the earlier pattern. It failed twice.
Both times the rule had withheld the margin's p-values of 2e-8 to 1.6e-7, in a series of 220 windows. Times the line's number of tests, those are just short of an alert. So the rule is the cause.
They would have alerted among 20 lines, but not among two million, and the test of a series does not know which it is in. Blind is no wrong answer, so rule and pattern stay.

## Left open

| issue | what stands in the way |
| --- | --- |
| A cut of over a day through thousands of edits | The list of open epochs is stored with each command, mergers have no disk, and an old epoch is read from a checkpoint of the whole inventory. All three must change. |
| A grown gauge that is far off, with a p-value from 1e-7 to 1e-4 | A report cannot say "this p-value, or else blind". Always blind made the median alert four times later. |
| A bursty total on a small new collector | Its first alert is [a limit](totals-of-an-unknown-kind.md). Ending it at the second line's step loses storms on a constant gauge. |
| The four on modems | [The cures that were tried](quiet-members.md) delay real outages. None was tried again. |
