# Feeds that fall behind, and other wrong answers at the edge

## On a starved fleet

This rule was later [withdrawn](one-window-for-a-late-fault.md), since it lost whole faults.

**Problem.** With too little processor time, alerts outlasted their faults, though [late samples](wrong-answers-closed.md#late-samples) were already tested apart.
A build that logged each member's newest sample beside its p-value traced all ten false alerts of one run (seed 6021). For each, nearly every member had no sample of the window. They were polled each second, and were 10 to 25 s behind.

Such a window has the same samples whether the fault stands or is repaired. So blind is the only answer that is right in both. But members are behind by different times, and an alert needs most of them at once.
That run's log was replayed under each rule, with 11 alerting members for an alert:

| a fault may alert by late samples alone | false alerts | of 142 windows of clear faults, alerting | of 25 such lines, ever alerting |
| --- | --- | --- | --- |
| Always (before) | 8 | 102 | 24 |
| In its first three windows | 4 | 88 | 23 |
| **In its first two** | 1 | 68 | 23 |
| In its first | 0 | 38 | 17 |
| Never | 0 | 20 | 12 |

The demo's faults last three or four windows, so this is the rule's worst case. A feed that is always late has nothing better, and must keep its alerts. It is known by 12 late windows in a row: 6 and 30 gave nearly the same figures.

    quorvet demo --real --lines 16000 --collectors 100 --per-line 21 --window 10s --windows 24 --seed SEED

Each build had one core for all its processes, on seeds that the rule was not chosen with:

| seed | false alerts before | after | mean FDP before | after | clear faults found before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 7741 | 9 of 453 | 1 of 558 | 7.5% | 0.2% | 87% | 74% |
| 7793 | 3 of 122 | 0 of 123 | 1.5% | 0% | 79% | 79% |

The price is blindness: a standing fault on such a fleet alerts in fewer of its windows. Its incident stays open meanwhile.

**Left.** On seed 7741, 65 windows of clear faults read healthy, and 59 of them were a fault's first. The same rule could make every line blind in a late window. It was not tried, since dozing series would have to follow it too, and a starved fleet would be blind in over half of its windows.

## What falling behind costs

A machine that once fell behind stayed there. These are ms a window to take 175,000 samples, in one run each of a benchmark that was not kept:

| samples are | before | after | change |
| --- | --- | --- | --- |
| On time | 29 | 30 | |
| 13 s late | 54 | 34 | They take the short cut of plain samples. |
| 90 s late, and refused | 182 | 161 | A refusal unpacks no series. One more look into the packed series was removed after that run. |

A profile of 40 starved collectors had 16% in the runtime's monitor thread, which keeps waking while its process waits for a core, and 19% in the anchors of young series. Neither was changed.

## Polls that passed for rows

A poller that had stalled, or was made quicker, left a long mean interval. Its next polls then looked like one table with ever more rows, and the line was blind for twice that table's supposed poll: up to many minutes.

Rows must now fit the pause before them. **That alone failed:** within the first eight seconds, noise made two to six lines of ten disagree, and nothing can tell rows from polls so early. So a poll that goes on for too long takes its mark back, and the log names a metric only at the second poll.

A poller that slows is now followed after two like gaps at any age. They must be over twice the old interval, which lost polls seldom give, and at most a quarter of an hour.

## Lost and false alerts

| case | cause | rule |
| --- | --- | --- |
| A state that only ever said "dying-gasp" or "los" read healthy. | No healthy word had made it a link's state. | Such a word is trouble in any state. Making the state a link's would have turned each unknown healthy word into a fault. |
| A loss of power got a ticket if its end came in the same window. | The cause was the newest sample's, and the verdict the worst's. | The line is blind in that window. |
| After 30 of 80 lines had lost 1 dB, a fall of 12 dB was blind, or stayed near 1e-7. | It was weighed as a larger shift of that kind, as a route's is. | No shift excuses a signal that is twice its tolerance off. |
| A far-off gauge read healthy until it alerted. | Its suspect p-value was sent, for networks with many faults. | It is blind until it alerts. |
| The first total to be read as a counter alerted for a burst. | The others' steps had taught nothing yet. | It waits for the metric's kind, unless it keeps rising. A first form also applied to a lone line, and blinded its flood at a wrap. |
| A link that was down, deep in Kafka's past, read healthy after an hour. | Life anywhere on its line ended the wait. | Each interface with counters must show life itself. |

For the far-off gauge, a few members could send no verdict while the rest send the p-value. The line would then alert or be blind, with no delay. But a collector does not know its seat, and a draw by chance fails in small committees.

Bursty totals before any has taken a third step are a limit, whose test gives its two worlds. A link that has sent nothing but a state in Kafka's unread past is still a known issue.

    go run ./audit/scoreboard --quick --seed 77213 --liars none --polls 1s,10s,1m,5m '^dsl|^cable|^light|^delay|^ping|^gauge|^link|^errors|^counter'

No p-value differed in those 156 rows after the rules for late feeds, rows, slower polls, words and totals. Its feeds are on time and have no causes, so that shows only that they do no harm there.
The rest were scored without polls of 1 s and without the pinged kinds. No false incident or missed fault was added, and only the rows of a step in a delay changed:

| polls | median delay before | after |
| --- | --- | --- |
| 10 s | 20 s | 38 s |
| 1 minute | 40 s | 43 s |
| 5 minutes | 138 s | 138 s |

## Memory, and the time to a report

    go run ./lab/probing cost influx --lines 35000 --warm-up 11m --measure 3m

One run each, on busy cores. [Before](whole-collector-checked.md#the-memory-of-35000-lines), it took 360 MiB and 14% of a core, and 0.6.0 took 244 MiB. Those two were not measured again.

| change | private MiB (at most) | % of a core |
| --- | --- | --- |
| A calm collector of that size makes no forecast, so it has one copy of its series. The record that one uneven gap gave each series is dropped again. | 288 (360) | 7.2 |
| All of those records are dropped, one set of verdicts is kept, and a large heap gets less room for garbage. | 239 (303) | 7.8 |

By heap profiles, the second copy was about 60 MB while the series were young, and the records 30. **Wrong guess:** that records with any sign of rows were worth keeping. They were few, but the heap's spans held 20 MB more until they went too.
The peak is a save, which is made in memory. Such a collector now tests at its close, and so reports later: after 275 and 339 ms in these runs, where one before the change took 130.

A collector of the usual size has the opposite trade. With a lag of 2 s, a window's samples have all come that long before its close, and it now tests them then. The default lag is 0, which gains nothing.

    go run ./lab/probing cost influx --aged --lag 2s --warm-up 3m --measure 1m --beside BEFORE

| run | ms to the report (at most), before | after | in a storm, before | after | MiB before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 1, with a warm-up of 90 s | 45 (93) | 4 (8) | 35 (69) | 42 (73) | 37 | 42 |
| 2 | 84 (88) | 5 (9) | 397 (996) | 143 (224) | 32 | 44 |
| 3 | 85 (91) | 7 (11) | 330 (1,174) | 156 (533) | 33 | 42 |

Both builds shared one core, and the last two runs shared it too. Processor time rose by 1% to 4% of itself. The price is the second copy: 5 to 12 MiB, which takes such a collector further from its target of 20.
With no lag, nothing changes: the last write comes too near the close.
