# Slow deaths, moved lines, and pages too many

## A place that dies line by line

Only faults within 5 minutes of each other were grouped. So a port, node or region could lose every line and page nobody. `slow_test.go` showed that for
lines that alert, lines that go blind, both kinds together, and lines that alert and then go blind.

| option | why or why not |
| --- | --- |
| Group old lines as young ones are | Ten of a port's 48 modems are often off at night. Not built. |
| Count a port's lines until all are down | It pages far too late, and never for a node. Not built. |
| Compare each place's unpaged lines with its neighbours', once a minute | Chosen: `slow.go`. |

A place needs four times its neighbours' share, so the modems that are off are usually under a quarter of the incident, and do not keep its page open after a repair.
Silenced lines count among the neighbours. Otherwise a silenced node's few modems would stand out, and page when the work ended.

The tracker did not know whether a blind line had ever had a verdict, and a port that is not yet in service must not page. It now keeps a bit for each line.
At first a new leader read it from up to 11 old windows, each twice as old as the last. That missed pages, so it is [now in the log](pages-tested.md).

## Lines that move

One line that moved to another region made its port's incident the whole network's. With an edit in every window, one cut and some silenced work gave over ten pages
(`TestACutAndSilencedWorkPageOnceThroughADayOfEdits`). A few moved lines now leave, by the rule that already took silenced lines out.
I also expected a line that returns to the inventory to page as it warms up. It does not, since it gets a new id.

## The seven known issues

I looked for one or two causes, and found that they have more.

| issue | cause | now |
| --- | --- | --- |
| Scattered faults after a storm page twice | A return was judged by the former peak, so it seemed nearly over. | Fixed. An incident is judged by its `Height`, which starts again with a return. |
| A relapse over uneven ports pages again | Not the small ports, as we had thought. A node led in the first 4 windows, when the pace of the rest is uncertain too. | Fixed: 0 of 200 draws, from 5. |
| A relapse node by node pages again | Nodes that die for new reasons just after their region's repair give the same alerts, and must page. | A limit. It pages as often as those would. |
| A line gets a ticket beside its incident | A weak port was taken apart just before its next poll was sure. | That case is fixed. In the other three, one line would prolong a page, which is worse than a ticket. |
| A weak fault on slow polls pages again | Its further lines look like spread. | Open. Both fixes lost, below. |
| A line is not judged by its last hours | The tracker keeps no habits. | Open. It costs only tickets. |
| A clean restart of Alertmanager rings again | Its start does not say how it stopped. | Open. Only a receipt that is kept there can tell, as in [the design that lost](paging-outbox.md). |

## The race

`lab/incidents --lines 20000 --collectors 120 --seed N race --hours 200 --verbose` lists each outage's wait, so two builds can be compared outage by outage.
`--weak` is new, and makes every other fault show faintly on 60% of its lines at each poll. These are sums over the three polls, with `--weak`, on seed 12:

| rule for a weak incident | missed, of 1,383 | later | earlier | pages |
| --- | --- | --- | --- | --- |
| None | 12 | | | 2,658 |
| It waits a whole poll to resolve, and weak lines in its own ports are no news | 14 | 5 | 4 | 2,509 |
| Only the latter | 12 | 4 | 4 | 2,532 |
| The same, but they count once another line is news | 12 | 2 | 4 | 2,546 |

The first passed the known issue's story. But on staggered polls the new lines form incidents of their own, so few pages were saved, and some real outages waited up to 110 s longer.
The last is kept as `lab/incidents/weak-news.patch` in commit 13a8f060.

What was kept ran once on the unused seed 4417. All 2,766 outages paged in the same window as before, or were missed as before.

| run | missed | pages before | pages now |
| --- | --- | --- | --- |
| `race` | 10 of 1,433 | 2,178 | 2,176 |
| `race --weak` | 7 of 1,333 | 2,710 | 2,714 |
| `--lines 19200 carrier --causes 30`, with a tenth of the modems off at night | 0 of 17 | 18 | 18 |

The carrier's modems go off at random. Real ones go off by street, and I have no data on how often that will page.
At 2 million lines `BenchmarkCost` gave 6 ms for an ordinary window, before and after, in one run each on a busy machine.

## Tests that changed

`TestARebuiltTrackerDecidesTheSame` gives the new tracker the old windows that a new leader reads. `TestTinyPortsSeldomMakeARelapsePageAgain` and
`TestScatteredFaultsPageAfterAResolvedStorm` allowed the extra pages. They allow none now, under new names.
