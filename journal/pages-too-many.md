# Nights, warm-ups and edits: the pages too many

Three of seven known issues came from what the tracker did not know: a line's earlier nights, its last hours, and why it has no verdict.
The first two are now in one store in the log, the **diary**: sets of lines, by slot of time. For the third, the leader asks.

## Modems that are off every night

| option | why or why not |
| --- | --- |
| A higher bar | Every slow death would page later. Not built. |
| A usual count for each place and hour | It cannot tell that other lines are down tonight. Not built. |
| Every line's hours | I estimate 2.6 GB at 20 million lines. Not built. |
| The hours of the lines in pages that came on gradually | With 10% off, on seed 31, the sixth night still had 10 pages. |
| Those, and the lines of up to 4,096 ports that have ten down | Chosen: `nights.go`. |

I had guessed that the same places page each night. Mostly it is another port each night, where three modems happen to go off together and the rest join their warning.
At first a sleeping place also needed ten further lines to page. Ports that are nearly all asleep then paged two hours later for a slow death, so it needs three.

`lab/incidents --lines 96000 --collectors 120 --seed 6607 night --spread 3 --nights 6 --keeps 0.9` ran once, on that unused seed. The habits are made up.

| off | | pages for ports and nodes, by night | minutes to page for five dying ports | for five cut ports |
| --- | --- | --- | --- | --- |
| 2% | before | 3 3 3 3 2 6 | 216 120 120 84 60 | 0 0 0 0 0 |
| | now | 3 3 0 0 0 0 | 138 132 125 84 60 | 0 0 0 0 0 |
| 10% | before | 2 3 7 6 6 6 | 254 114 168 192 256 | 221 0 0 0 0 |
| | now | 2 3 2 2 1 1 | 186 144 168 78 162 | 0 0 0 0 0 |

So three slow deaths paged 5 to 30 minutes later, and four over an hour sooner. Sleeping modems used to count toward a port's page, and also hid its neighbours'.
The region still pages at the start of each of the lab's evenings, as before. That is the rule for scattered faults, which I left alone.

**What stays.** A first night gives the same alerts as a slow death, so two nights and two weekends page. A fault that comes on slowly at the same hours each day gives the same alerts as those nights, and pages as often.

**Cost.** At 20 million lines `BenchmarkCost` gave 69 ms for an ordinary window before, and 74 ms after, in one run each on a busy machine. Its diary has no nights.
Reading three weeks of 10,000 ports takes 0.2 s once an hour (`BenchmarkANewHour`). A line stays in the diary while it keeps its habit, so that can outgrow the 4,096 ports.

## A region that warms up

A longer wait would delay the page for a region that nobody polls. A third list in each report would change the protocol and the merge.
So the leader uses the question that already finds an alert's reason, for up to 32 of the region's new lines. A majority of a line's collectors must say that its samples are coming.
Silence, an old collector and a JSON reporter all mean that it pages as before. A poller that stops pages once its next poll is overdue, which is 5 minutes if it has polled only once.

## Edits

Lines now stay in their incident while their new place is at least half as stricken as the one that has most of them. A line that is added again is found by its name.

One aggregator, three collectors and a real Alertmanager ran once with each build, with windows of 1 s. These are the pages that reached the pager:

| story | before | now |
| --- | --- | --- |
| A new region, polled every 4 windows | 1 | 0 |
| Another that nobody polls | 1, after 36 s | 1, after 36 s |
| A node dies, is renamed two lines at a time, is retired and added again, and is repaired | 4, which ended | 1, which ended |
| Tickets, in all | 23 | 2 |

## A line's last hours

The diary has three hours of stray alerts. While single faults crowd the list, one with no such past still gets its ticket, up to 20 an hour if it is weak.
On `--lines 200000 --collectors 1200 --seed 8812 day --rho 1 --poll 30 --windows 2160`, new faults in the summary went from 3 to 0, and incidents from 56 to 58.

The race on the unused seed 7731, with and without `--weak`, paged in the same window as before for each of 2,825 outages, or missed it as before (10). It opened up to 4% more incidents.
In its hour 57, three lines that stay down keep their port's page open, before and after.

## Three limits

| one situation | another with the same input | the answer |
| --- | --- | --- |
| A weak fault shows on further lines at a later poll. | It has spread to them. | It pages. [Three rules against that](incidents-slow-deaths.md#the-race) each delayed real pages. |
| A line first alerts after its node's repair, or when its modem comes on amid old scattered faults. | It has a fault of its own. | A ticket. In the incident, it would be hidden or keep the page open. |
| Alertmanager passes an end on, and restarts cleanly. | It crashes before a slow pager has the end. | It fires again, since otherwise that page never ends. |

In the last, each request of Quorvet's gets the same answer. A silence left there as a receipt would show that it had saved its silences, but not that its log of notifications has the page.
That would save one ring at the risk of a page that never ends, and is [the design that lost](paging-outbox.md).

## Tests that changed

- `TestAnIncidentFollowsItsLinesToAnotherPlace` had a half-renamed port become its region's incident, which ends an acknowledgement. It now stays a port's. `TestAnIncidentThatAnEditHasWidenedSwallowsNoOtherOutage` now asserts the widening.
- `TestALineThatASummaryHadGetsNoIncidentOfItsOwn` asserted the extra ticket. It now asserts that the line returns to its surge, unless that has begun to end.
