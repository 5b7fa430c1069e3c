# Pages that did not follow their reason

**Found by** [the judge of pages](../judge-what-stands.md#the-last-two-runs) on 10,000 unused seeds at 4e807e19. Each test fails without its fix. The judge's stories are in `TestStoriesThatOnceFailedPass`.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| The judge | Four faults went blind, six more of their node alerted, and nothing paged. | `fullestSpan` counted the blind ones, and the grouping after it did not. | The grouping takes them as sure. | A story |
| The judge | Sixteen lines outlasted their silences, and joined an acknowledged page unheard. | Eight were not new to it, and none had failed again. | Ten lines that come from tickets end its acknowledgement, if it has had some of them. | Two stories |
| The judge | A second splitter had no page of its own. | The first one's lines made a new outage of the node, whose page took the second and did not ring. | Only the node's own lines count for that. | A story, which was `TestKnownIssueASplitterThatFailsSoonAfterOtherLinesOfAPageHasNoPage` |
| The judge | A node paged a minute late beside a power cut. | A rule's lines did not count among those that must not wait. | They do. | A story |
| The judge | Eight lines paged after their rule was removed. | In the window in which they left its page, they counted as both lent and own. | A line that joins an incident is no longer lent to it. | A story |

## What it costs

Five modems that alerted and were switched off now do make ten with five faults of their node, if all began within 5 minutes, three or more to a port. The manual said so already.

`lab/incidents` printed the same before and after, for `race --hours 40` and `night --off 0.1 --spread 1.5,3`, with 50,000 lines and the seed 7.
Old and new were timed in turn, three runs each, on a machine that ran nothing else. Both trials still had the two fixes that were undone. `BenchmarkManyIncidents` did not finish in the 45 s that it had.

| mean window, in ms | before | after |
| --- | --- | --- |
| A storm's first | 72 to 74 | 73 to 76 |
| A power cut and a policy | 15 to 24 | 16 to 22 |
| 100,000 lines off | 8.1 to 12.3 | 8.9 to 9.8 |

## Not fixed

`w3p-blind-page-outlives-its-lenders` still shows. Its page rang for 14 lines, and 8 are still blind.

| option | why it lost |
| --- | --- |
| End it once the rule's lines are repaired | No page may end with over half of its lines down, by the manual and by the judge's `ends-early`. |
| Undo the lending to blind tickets | A rule would again take a place's page away. That is worse than a page that lasts while its lines are blind. |
| Have a fault's page with no lines of its own ring for the place | It would end as it does without the rule. But no incident can open without lines, and that was too large a change for the last day. |

The first two were judged by reading, and not built.

Two more fixes passed their cases and the judge, and were **undone** when a second tester broke them. Both bugs are known issues again, and their tests went with the fixes.

| case | the fix | what it broke |
| --- | --- | --- |
| `w3p-one-modem-rings-beside-rules-page` | A port's page stayed `recovering` while the rule's lines for which it rang were down. | That page could swallow a later cut of the port (`x3-waiting-page-swallows-port-cut`). And the wait counted as a calm before a relapse, so it fired for 2 hours after the repair (`x3-waiting-page-fires-2h-after-repair`). |
| `w3p-dark-node-rings-again-for-powerless-ports` | A blind port's first page named its node, if the rest of that had gone from off to blind. | Modems that are starting look the same, so one blind port paged as its node for good (`x3-blind-port-pages-as-its-node`). |
