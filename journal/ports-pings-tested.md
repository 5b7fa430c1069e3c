# The pings of whole ports, tested

A second person tried [the collector's tests of places](places-are-tested.md).

## Extra pings exhausted modems that count by the minute

Following a port sent each line 1,200 pings a minute. A train shows only that a modem answers about 200 in such a period. The lines of modems that count fewer fell silent, and their own fast probes then kept them so.

The first test of this could not have shown a fix. Its modems alerted without ports too, from the trains that measured them, which is an older known issue. The new one starts from modems that have passed for having no limit.

Now a member counts each line's pings of the last minute, and sends no extra one past its share of a train. That replaces the rule which spared a port for an hour once its lines had fallen silent, and so came too late.
These are alerts on 48 healthy lines in 18 windows, from two minutes after the repair, with 21 members and one seed.

| answers a minute | cause | without ports | before | after |
| --- | --- | --- | --- | --- |
| 300 | 2% loss | 0 | 842 | 0 |
| 600 | 5% loss | 0 | 505 | 0 |
| 300 | 5% loss | 70 | 840 | 70 |
| 300 | Ten liars' tips | 18 | 843 | 51 |

The last row is a known issue. A line's own fast probes can follow the extra pings in the same minute. Leaving room for them would leave no extra ping at all.
A longer train was not tried: it would exhaust those modems itself.

## Bursty ports got up to 3.9 pings a second

That was with partial bursts 3% of the time, and liars' tips. A line now borrows what it gets over 1.9 a second, and may borrow more as its port's evidence grows.
Over an hour, the two worst kinds of port get 1.97 and 1.87 (`ports --loss 0 --stated --shared 0.03`, with `--liars frame,timed`, or `--partial --liars frame,tip`). Over minutes they can still get more.

| pings to borrow, and for each nat | 2% loss with ten hiding, median s | worst load |
| --- | --- | --- |
| 300, 150 | Mostly not found in 10 minutes | 1.89 |
| 600, 300 (chosen) | 256 | 1.97 |
| 1,000, 400 | 243 | 1.98 |
| No limit | 219 | 3.92, over 12 minutes |

## What that costs

Median seconds to a port's incident, from `go run ./lab/probing ports`, with and without `--stated`, on 8 to 12 runs each.

| the port | limits stated | with ten hiding | limits measured | with ten hiding |
| --- | --- | --- | --- | --- |
| Loses 30% | 15 | 18 | 18 | 23 |
| Loses 10% | 20 | 24 | 53 | 88 |
| Loses 5% | 33 | 51 | 207 | 426 |
| Loses 2% | 144 | 256 | 1,648 | Not run |

So without stated limits, the aims for 10% loss and less are missed. A ticket for slight loss then also outlasts the repair by two minutes or more.

## Real collectors

Two runs of six minutes had 21 collectors and 14 ports, with stated limits. Ports shared bursts 2 or 3% of the time, each had two or three lines that lost 30%, and households switched off.
During the faults, lines moved between ports, two ports were renamed, one collector was paused and one killed. In the second run the bursts were partial, and three collectors' own paths lost 8%.

All eight faults were found: dead ports in 12 s, 10% loss in 21 and 22 s, and 5% in 32 and 42 s. No healthy port had an incident.
In the first run, the renamed dead port's incident was still open two minutes after its repair. Households that had switched off may explain that, but it was not checked.

## Also found

- A fall in light stood for a week if the repair brought the lines' readings under new labels, since none could be compared any more. It now ends.
- A test of stated limits had left out those of 15 to 25, which the lines' own volleys exceed sixfold, with or without ports. That is now a known issue.
- A backtest's ticket may end five polls of a minute after the repair. That is right: the alert takes two, and the incident's hold up to three.
- The proof in `places/doc.go` holds as it stands.
- The scoreboard's probed stories give the same figures as before ports were tested, on an unused seed. Its committees have no ports, so that shows only that other lines are unharmed.
