# A collector tests whole ports

## The problem

A failing card or a bent fibre makes every line of a port a little worse, and only lines were tested. A port that lost 10% of its pings took ten minutes to find. One that lost 5%, or 1 dB of light, was never found.
[Package places](../internal/collector/places/doc.go) has the tests, their proof, and what is only tested. [Another entry](ranking-and-ticketing-places.md) has the cluster's side.

## Pings

**Pairs cost nothing in calm.** Two lines of a port share a phase, so their turns leave together. A limited modem keeps its own phase, on which all members agree even while their inventories differ.

**Extra pings are the place's alone.** Giving them to the lines' tests would have changed those tests' false rates, and doubled their cost. With `simulate --lines 672 --inventory 2000000`, with and without `--per-port 48`, on two seeds:

| | without | with |
| --- | --- | --- |
| Median seconds to a dead line's alert | 18.6, 17.3 | 17.8, 17.0 |
| To that of 30% loss | 64.0, 68.4 | 64.5, 66.8 |
| False alerts, of about 3,000 | 9, 3 | 10, 2 |
| Healthy lines that are blind | 1.16%, 1.03% | 1.14%, 1.03% |
| Pings a second at a healthy line | 0.97, 0.98 | 1.07, 1.07 |

**The p-value is 1/E.** Reporting the p-value whose calibrated value is E would save 3 nats, or a second. But it would not be a p-value, which the rule's proof assumes.

What each change gained by itself, on 24 to 100 runs, whose medians are good to about 1.5 s:

| change | before | after |
| --- | --- | --- |
| Drop the evidence once the latest pairs look healthy | An alert outlasted 10% loss by 72 s | 4 s |
| A first leap of 6 nats, not 4 (5 was chosen) | 5% loss with ten hiding: 57.8 s | 55.5 s |
| Bench a line after 2.5 more losses than usual, not 1.5 | The same | 55.2 s |
| Follow from an e-value of 5, not 20 (8 was chosen) | The same | 53.2 s |
| Longer tips, or other bets | The same | No gain, and not kept |
| A tip no longer counts as a burst once a silence has begun | A dead port: 13.5 s, and 15.2 s with ten hiding | 12.7 s, 13.6 s |
| A line whose loss is being checked stays in, if its modem has answers to spare | An alert outlasted 30% loss by 59 s | 0 s |
| The bet on slight loss grows by at most 0.6 nats a second | 14 p-values of 1e-8 or less, under partial bursts | 5 |

### Wrong guesses

- **The first proof had a gap,** which a second reader found. The evidence moved towards 1 by a share that depended on when the next pair left, and so on the past. Now only the clock sets that share, and it is applied up to the close.
- **A collector's own path took three tries.** The first watched three sections of its lines, and forgot all loss while each seemed lossy. That also hid real faults. The second added up odds pair by pair, against an early and inflated measure of the port's loss, and gave 7 false tickets in 42 port-hours beside ten liars. The third keeps counts, weighs them against the present measure, and refuses while most other ports are suspect.
- **Faulty ports hid each other.** Only the real runs showed it, since they plant several at once: with ten hiding, three of six ports that lost 5% were missed beside others that lost 10%. A port that is suspect no longer speaks for the path, unless most are.
- **Extra pings at any moment bunch up.** They now leave at the moments of a line's own fast probes, at which members interleave. A modem that answers 25 or 30 pings a second, and saves only 5, still loses 2% more while its port is followed. So a stated limit must be 45.
- **Ten liars could spend their tips in one minute,** which exhausted modems that count 600 answers a minute. Tips on a place are now heeded ever more seldom. Real slight loss still exhausted such modems, until [a test](ports-pings-tested.md) put limits on the extra pings. Since then, the times below hold only where modems' limits are stated.

## Gauges

A port's level drifts with the day and with its OLT, by as much as the fault. A test of the level against a baseline paged 9 of 100 ports a day in a model, at 0.2 dB of drift.
So the test looks for a step against the last five minutes, and learns how large such changes usually are. More drift then costs power, and not validity.

- A step must pass the threshold once, and keep two thirds of it for two more polls. Asking for all of it three times found 71 of 80 faults at polls of 5 minutes, and this finds 79.
- A step shows only as it happens. So a fall is saved in `places.json`. It is not handed to a new committee, which is a known issue.
- Taking away the change of the OLT's other ports was not built. It would hide a fault of the whole OLT, and gain at most a factor of 1.4 where ports drift as much as OLTs.

## Results

The seeds were not used for tuning. A port has 48 lines of [the made-up network](../lab/probing/README.md), and a committee 21 members.

### Median seconds to a port's incident

Simulated runs rank among 2 million lines, and end at the window's close: `go run ./lab/probing ports --seed 680001 --runs 100 --lasts 150s`, or 40 runs of 15 minutes for 2%.
Real ones are `live-ports`, with 21 collectors and an aggregator on four shared cores, until the incident can be read. Their inventories have under 2,000 lines, so a ticket needs about 7 nats less.

| the port | aim | simulated (p90) | real | aim, with ten hiding | simulated (p90) | real |
| --- | --- | --- | --- | --- | --- | --- |
| Is dead | 13 | 12.7 (17) | 13.6 | 14 | 13.7 (18) | 14.6 |
| Loses 30% | 18 | 15.7 (20) | 16.0 | 22 | 17.6 (22) | 17.9 |
| Loses 10% | 22 | 19.8 (24) | 17.7 | 26 | 24.1 (30) | 22.8 |
| Loses 5% | 40 | 34.5 (43) | 35.9 | 50 | 52.0 (67) | 47.6 |
| Loses 2% | 240 | 135 (175) | 208 | 480 | 220 (303) | 324 |

Each real figure is of only four or five faults, so it is good to a few seconds. One of the four at 2% with ten hiding was not found in its 390 s.
The real runs without hiders, and the simulated 2% with them, were made before faulty ports stopped hiding each other. Runs with hiders gave 33 s and 59 s for 10% and 5% then.
One more real run was spoilt: four at once overloaded the made-up network, and 2,455 lines alerted.

A dead port cannot be quicker: its addresses may be 7 s out of date, and the close comes 5 s later on average. With ten hiding, 5% loss waits for the slowest of eleven members, each of which has about 17 pairs a second.
The last alert comes 0 to 36 s after the repair, at the median. The slighter the loss, the later.

### False alerts from pings

Ten members frame every port, and time their tips to its bursts: `ports --loss 0 --liars frame,timed`. One honest member is then enough for an alert, so this is the worst committee there can be.
The rows marked * are from before the bet on slight loss was slowed.

| healthy ports have | port-hours | false incidents | least honest p-value | pings a second |
| --- | --- | --- | --- | --- |
| The usual bursts | 198 | 0 | Over 1e-4 | 1.26 |
| Shared bursts 3% of the time | 198 | 0 | Over 1e-4 | 2.04 |
| Bursts that drop only some pings | 198 | 0 | 1e-8 | 1.36 |
| Those 3% of the time, which is 1.6% loss (no tips) | 120 | 0 | 1e-9 | 2.49 |
| Households off two thirds of the time * | 240 | 0 | Over 1e-4 | 1.54 |
| 2% loss on one member's path (no tips) | 117 | 0 | 1e-11 | 1.3 to 1.4 |
| 5% or 20% on it (no tips) | 198 | 0 | Over 1e-4 | 1.3 to 1.9 |

Four lines that lose 30%, on each port, gave none in 6 port-hours. Liars who tip all that they may raise the load to 1.56.

**This does not show one false incident a day at full size,** which is a million port-hours. Where the nulls hold, the proof does that. Partial bursts and a slightly lossy path break them, and their tails come near an alert.
Beside ten liars, those two might give a false ticket every few hundred port-hours. With fewer liars a lossy path needs more members, but all members see the same bursts.

### Light

`go run ./lab/probing light --seed 660001 --nodes 50` takes 1 dB from 200 ports. Each port and each OLT drifts by the size shown, and follows the day by up to twice that.

| polls every | drift, dB | found | at poll |
| --- | --- | --- | --- |
| 10 s, or 60 s, together or in turn | 0.2 | All | 3 |
| 60 s, in whole decibels, or on ports of 8 lines | 0.2 | All | 3 |
| 60 s | 0.35 | 169 | 3 |
| 5 minutes | 0.2 | 195 | 3 |
| 15 minutes | 0.1 | All | 3 |
| 15 minutes | 0.2 | 7 | |

No healthy port alerted in those runs, or in 13,600 more port-days at 60 s. That is a third of a day at full size. `quorvet backtest` opened its ticket at the third poll, on two more seeds.

### Cost

`go run ./lab/probing cost --beside` ran each build beside one that tests no places, on 3,500 lines and a busy machine. These are shares of a core, without and with.

| feed | without | with |
| --- | --- | --- |
| Pings, of which 0.7% are lost; two runs | 1.16%, 1.24% | 1.23%, 1.33% |
| Influx every second; one run | 1.67% | 1.63% |
| Influx every 10 s; one run | 1.14% | 1.07% |

So pings cost 6 to 7% more, and the gauges' cost is lost in the noise.
