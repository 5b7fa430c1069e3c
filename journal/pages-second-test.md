# Pages, tested a second time

The real programs and Alertmanager 0.25 ran with the shipped route, and were judged by what the receiver got.

## What was run

| run | result |
| --- | --- |
| About 20 stories, written from the code | Nine new bugs. |
| 12 random stories of 8 minutes (`audit/outside/oncall.py`); one stopped on an error of the script | Two more: [a missed page](bugs/acknowledgement-covers-blind-pause.md), and [a needless one](bugs/election-rings-ended-page.md). |
| 6 more of 7 minutes, after all fixes but that missed page's | No page was missed, and all ended. Two were needless, as told below. |
| 150 random stories in simulated time (`notify/stories_test.go`), before the fixes | They found nothing. |
| `lab/incidents --lines 96000 --collectors 120 --seed 31 night`, before and after | The same output. |

A first batch of 14 stories starved its three cores, and was thrown away.
Most of the 12 had alerts still open 75 s after the last repair. The story now waits until no incident is open, since repaired lines can read blind for minutes.

One needless page came 32 windows after a restore, for an acknowledged fault whose repaired lines were still blind. That is the [cost of a fix](bugs/restored-acknowledgement-hides-outage.md).
The other came 4 s after its end, from two gossiping Alertmanagers. The second had probably taken its copy before the end, and then waited its turn.

## What held

- Killing, pausing or cutting off the leader lost no page. Nor did cutting it from Alertmanager.
- Faults that began after a backup paged again after its restore, and their earlier pages ended.
- Clear and weak faults paged when all their alerts were 3 s late, and an acknowledgement ended those pages.
- A node that was moved to another region paged with its new labels.

## What we learnt

Tests that script their windows had missed that a real collector keeps a line blind after its third repair. Only the real programs showed it.

Probed lines, slow polls, wrong clocks and mergers were not run.
