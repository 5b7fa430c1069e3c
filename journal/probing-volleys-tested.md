# Volleys, tested from outside

**Problem.** Do [volleys](probing-volleys.md) keep their promises with real collectors, and are their tests as strict as those they replaced?

## With real collectors

Committees of 3 and of 21 pinged 32 lines in a network namespace for eight minutes. nftables limited modems to 1, 5, 10 or 15 pings a second, and dropped 30% or all.
After 80 s, `inventory put` gave seven lines new addresses and added six. The limited modems later lost every ping for 3 s, twice.

- The README's first steps left no line blind after 15 s.
- No old or added modem's limit raised an alert. Dead and lossy lines kept their alerts at new addresses.
- With 21 members, a line whose new address led to a modem that answers 1 a second alerted for five windows. That is the known issue of a swapped modem. It needed no burst of loss, since all members try a new address at once.
- With 21 members, a line that lost 30% when it was added read as healthy for minutes. So did one with 30% loss on a limited modem.

The figures below are from `audit/probing/committee`, with 21 members.

## A line that is lossy when it is added

Its first train gave up at the fourth loss, so it counted as limited until most members had had their slots. Now a small volley follows. If that passes, the line gets one more train, which may lose half its pings.
Such a train counts only if its own volley passes, since others' trains may have met it.

All of 20 such lines alert from their third minute, where it was their tenth. A new limited modem gets up to 52 more pings from each member, and is blind for up to three more windows. None alerted.

Letting every first train lose half was simpler. But it drained a modem that answers 15 a second, and members at a fixed rate raised 19 false alerts.

## A line that flaps fast

A volley that ran into the next outage counted as a limit. These are the alerts of ten lines in an hour, of 3,600 verdicts. Each modem saves 5 answers, and is up and down for equal times.

| failures that a pass outweighs, and more that end a belief | a volley that is cut short | 20 a second, 0.4 s | 20, 0.75 s | 30, 0.4 s | 30, 0.75 s |
| --- | --- | --- | --- | --- | --- |
| 2, 2 (before) | fails | 1,392 | 2,185 | 1,924 | 3,180 |
| 4, 4 | fails | 1,978 | 2,745 | 1,936 | 3,472 |
| 6, 8 | fails | 2,445 | 3,248 | 1,507 | 3,476 |
| 2, 4 | proves nothing | 2,758 | 3,172 | 2,424 | 3,488 |
| 4, 2 | proves nothing | 2,032 | 2,535 | 2,869 | 3,404 |
| 4, 4 (chosen) | proves nothing | 3,099 | 3,292 | 3,106 | 3,488 |

Once found, these lines are now blind in at most 1% of windows. The rest is the wait for the first alert: 2 to 8 minutes on average, where with no volleys it was about one at 0.75 s.
More patience was expected to add false alerts on modems with too high a stated limit. On eleven kinds of them there were 193, against 211.

## One healthy line that ten liars framed

The mean FDP of that hour was 1.1%, but the honest p-values were not valid. The line's queue was full for 20 s, empty for 21, and full for 80.
Two members' turns missed the gap, so they reported a fault on a line that kept to the stated 90 s. With more lines and no real faults, the FDP would pass its bound.

Neither cure was run. Probing fast from the first slow answer would add about 0.1 probes a second, and pass the budget. Counting the 90 s from the first fast probe would find every longer delay 26 s later. It is a known issue.

## Outages of a limited modem

One that answers 5 a second is found dead in 34 s. Yet if it is down for 90 s in every 200, it stops alerting. With 3 members it alerts, and is healthy in between, which the manual denied.
Letting its outages start the doubt that other lines get cut the healthy verdicts from 879 to 110 of 1,200 at 40 s in every 120. It left 693 at 90 s in every 200, so it was dropped. Both are known issues.

## The manual's figures

Only the honest column of [its table](../lab/probing/README.md) was measured again. Its times are the same. One line's alert outlasted its repair by over two minutes, which counts as 3 false alerts, where there were none.

## Tests that were put back

| test | now |
| --- | --- |
| `TestEachOutageOfAFlappingLineAlertsAndEnds` | It has its old series of outages, and requires each window between them to be healthy or to be blind. |
| The flood of pings | A known issue again. The limit's test used 50,000 pings a second, but 100 are enough. |
| The small new collector | A known issue again, since it could say blind. |
| A line between its first outages | A limit after the first, which is how an ordinary fault ends. A known issue after the second. |
| The modem that answers 5 a second | It still alerts, so it is in the known issue of very strict modems. |

A committee's run has one goroutine and fixed seeds, and its results depend on no real clock and on no map's order.
