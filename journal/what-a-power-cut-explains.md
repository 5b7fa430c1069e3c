# What a power cut explains, and how long a cause is awaited

**Problem.** The tracker decided from whatever it had at that moment. An answer that took over 300 ms was "no cause". Only a set's alerts could take a line into a power cut or out of it.
[The judge of pages](the-judge-of-pages.md) had six excuses for this, and testers found more.

**Choice.** Two rules:

1. A power cut keeps a line only while it fits. Whatever comes next on the line is judged in the same way, in a set or late.
2. A line's last answer stands until there is another. Collectors have 3 s to give one.

| option | why it lost |
| --- | --- |
| Let an unanswered line wait for the next window | A dead port would page 10 s late for an answer that is 50 ms late. And reporters that send JSON never answer, so every page of theirs would wait. |
| Wait 3 s for each question | A window has up to five in turn. With hung collectors and windows of 1 s, the tracker would never catch up. So each window earns its own length of waiting, up to 3 s. |
| Store which lines wait | It needs a new format, and a commit in each window of a wait. A new leader asks about the last five windows instead. |
| Gather all answers before the step | Which lines are asked about depends on earlier answers in that step. The step still calls out, so that part of the aim is not met. |
| Give such a page the cause "unknown" | It is a new value of a label by which pages are routed. The page has no cause instead. |
| Page a dark node as soon as its samples stop | One lost walk in a power cut would page. It waits 2 minutes, and for a second missed poll. A tester showed that at polls of 4 minutes or more the wait alone did not do (`w3p-one-lost-walk-in-power-cut-pages`; `TestOneLostWalkLeavesNoLineUnpolled`). |

**Wrong guesses.** I meant an outage of four windows that ends before its poll to page. It never had, and cannot be told from a dip of the power, so the manual now says so.
A first version of the pause that sets earlier households apart looked at every off line, and tripled a window's time.

## Measured

| | before | after |
| --- | --- | --- |
| Pages for a node's power cut that is polled in 3, 6, 12 or 30 pieces | 16 of 1,600 | 0 of 4,000, on the seeds that guided the fix |
| A window with 100,000 of 2 million lines off, three runs each in turn on an idle machine | 6.8 to 7.9 ms | 7.9 to 8.9 ms |
| With none off | 2.4 to 2.7 ms | 2.3 to 3.8 ms |
| With a power cut | 16 to 19 ms | 16 to 20 ms |

The later build of those timings also has that day's other changes to the tracker.

The judge played about 6,000 seeds to four builds along the way. Four of the stories that failed had a power cut. One was a new bug of this change, two were older bugs, and one was the judge's.
All four are mended, and are in `TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome`.
Of 1,200 further seeds on the last build, 11 failed. One of those had a power cut, and fails without it too.

## A carrier's day

The aim was that under 1% of the households that go off get a ticket, with no fewer tickets for broken fibres. **With no policy it is not met.**

[The same made-up day](off-is-not-faulty.md#measured) was played straight to the tracker, without its cuts: 2 million lines, 117,935 times that a household goes off, and 520 broken fibres. That trial was not kept.

| policy | tickets for reboots | for nights | of all that go off | fibres with a ticket |
| --- | --- | --- | --- | --- |
| None | 4,336 | 415 | 4.0% | 428 |
| `ticket_after: 5m`, before | 0 | 5,645 | 4.8% | 514 |
| `ticket_after: 5m`, now | 0 | 547 | 0.46% | 434 |

Held tickets came due a few at a time, so they were never too many to list. They now count with those that were held beside them (`TestAHoldAddsNoTicketsForAnEveningsLostGasps`).
So that policy meets the aim against the default's fibres. It has lost 80 fibres' own tickets to the evening's warning, since a night's lost gasp gives the same samples as a broken fibre.

A reboot does too, until it is over. To spare those with no policy, every lone fault would have to wait 4 minutes, and the manual promises its ticket at once.
I could not repeat the earlier figure of 1.3% to 1.5%.

The whole day also went through `backtest` with no policy, before and after the first of these changes, on an unused seed. Both gave the same figures.
All 18 dead cables, ports and cards paged, none of 18 power cuts did, and nothing else. Single lines got 5,475 tickets, and 527 of 607 broken fibres had their own.
