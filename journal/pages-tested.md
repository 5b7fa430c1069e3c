# Slow deaths, edits and the network view, tested from outside

## With the real programs

Three aggregators, three collectors and a real Alertmanager watched 1,024 lines for 530 windows of 0.5 s. A line was added and another retired every few seconds, and the leader was killed five times.
Ports died line by line: with alerts, without data, and under a silence. Dead ports were renamed, retired and moved, and a node relapsed.
That ran once before the first fix below, and once after it.

- The first run missed one page: the first row below. The second missed none.
- Every page ended, but for the relapse's, whose longer hold outlasted the runs.
- A dead port that was moved out of its dead node paged in its new place. The manual now says so.
- All 935 answers of `/v1/network` agreed with a count of the window's own lists and the silences.
- A label with markup, a formula and a template reached the pager unchanged.

## Missed pages, now fixed

| what happened | cause | test |
| --- | --- | --- |
| A port went blind line by line, under a new leader | That guessed from 11 old windows which lines had ever had verdicts. | `TestANewLeaderKnowsOfVerdictsHoweverBriefAndOfNoOthers` |
| A node died soon after half of a dead port was moved elsewhere | The port's incident had become the region's, and its page stood for all of that. | `TestAnIncidentThatAnEditHasWidenedSwallowsNoOtherOutage` |
| A port of 48 lost all 11 lines that were in service | They were under a quarter of it. | `TestAPortPagesOnceTheFewLinesThatItHasInServiceAreDown` |
| A restored incident had no ticket or page for minutes. The audit found this. | Only the latest window could confirm it, and blind lines counted as well ones. | `notify/restored_test.go` |

The lines that have had verdicts are now in the log. No choice of old windows is exact, and reading them all would delay a new leader's pages.
The worry was that the set changes with every new line. So a command carries only the new ones, and a row covers 65,536 ids.

Afterwards the race on seed 4417, without `--weak`, gave the same output as before.

## Modems that are off at night

`lab/incidents --lines 96000 --collectors 120 --seed 31 night` plays a night with no fault. The **spread** is the factor by which habits differ between ports, at one standard deviation.
The habits are made up, since we have no carrier's data. These are the pages for ports and nodes, in one night each:

| off in the median port | spread 1 to 2 | spread 3 | the same, if they go blind | spread 3, without `slow.go` |
| --- | --- | --- | --- | --- |
| 2% | 0 | 6 | 4 | 0 |
| 10% | 0 | 4 | 1 | 3 |

With 960,000 lines and 2% off, a spread of 1.5 gave none, and one of 2 gave five. So 2 million lines would page about 10 times a night at a spread of 2, and about 100 times at 3.
The rule is too eager for such a network. The start of the evening also paged once in 5 of the 8 nights, with or without it.

A higher bar would page later for a real slow death. Remembering each line's nights would hide a fault that comes daily. Neither was built, so it is a known issue.

So is the slow warm-up. A longer wait would delay the page for a region that nobody polls. To tell them apart, collectors must say why a line has no verdict. Both were [fixed later](pages-too-many.md).

## The race's 17 missed outages

I traced each. None was without a page that fired.

| outages | hours | what happened |
| --- | --- | --- |
| 8 | 62, 170 | The place failed again within 2 minutes of its repair, and its page was still firing. |
| 1 | 108 | A weak fault of the whole network became clear, a window after it had paged again. |
| 1 | 51 | A second port failed in the window of the first one's page, which grew to their node. |
| 7 | 40, 70, 128, 163 | It had its own page. The race counts only one that holds a line which had been well for 8 windows. |

In the first two rows, an acknowledgement would have kept the pager quiet. The manual lists that limit. The latest page of the last row came after 500 s, with polls every 5 minutes.

## The tests that had changed

- `TestARebuiltTrackerDecidesTheSame` was not loosened. It passes with or without the old verdicts, so it never checked them. The first test above does.
- The two renamed relapse tests are stricter than before. The one over uneven ports also passes 1,500 draws, of which 1,300 are new.
- The relapse node by node is a true limit: new outages give the same alerts, and paging is the safer answer.
