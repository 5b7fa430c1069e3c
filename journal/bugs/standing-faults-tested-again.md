# What a tester found after the fixes to standing faults

**Found by** a tester, who compared b84e5594 with the build that had [the earlier fixes](standing-faults-tested.md). b84e5594 has none of the four that are fixed here. Each test fails without its fix.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `w3p-blind-faults-lose-page-after-silence` | Twelve lines failed, four under a silence. Four others went blind, and nothing paged when it ended. | A ticket's blind lines counted only as a quarter of a port. | They also count if as many of the group still alert. | `TestAnOutagePagesAfterItsSilenceThoughSomeOfItsLinesHaveGoneBlind` |
| `w3p-one-lines-silence-rings-acked-page` | A silence on one line ended a port's acknowledged page, which rang again afterwards. | With a rule's lines it needed all ten to go on. | It lasts until half are gone, as other pages do. | `TestOneLinesSilenceDoesNotEndAPageThatCountsARulesLines` |
| `w3p-rules-lines-page-port-and-node` | Three unrelated faults paged a node. | The rule for slow failures counted a rule's lines that had already paged their port. | It leaves those out. | `TestARulesLinesThatHavePagedTheirPortDoNotCountAgainForTheirNode` |
| `w3p-dropped-rows-page-short-power-cut` | A port's short power cut paged as blind, if its node stopped listing modems that are off. | Ten lines without samples passed for a dark node. | 90% of the node must be blind. | `TestAShortPowerCutDoesNotPageIfItsNodeStopsListingOnlyTheModemsThatAreOff` |

**Cost.** If only part of a node stops being polled in a power cut, its powerless lines again take 6 minutes to page, as in b84e5594. Five modems that alerted and were switched off can make ten with five faults of their node. These fixes were not timed.

## Still open

The first three are [known issues](../../docs/known-issues.md#needless-pages). None had a small fix that was surely safe. Later fixes of the second and third [were undone](pages-follow-their-reason.md#not-fixed).

- `w3p-blind-page-outlives-its-lenders` is new since b84e5594. To end that page would end one with all its own lines still down, which no other page does.
- `w3p-one-modem-rings-beside-rules-page` is new too. A page ends with the last of its own lines, and keeps no record of the rule's lines that it has counted. So a page's lent lines are still counted in more than one way.
- `w3p-dark-node-rings-again-for-powerless-ports` is older, but now needs 2 minutes of darkness and not 6. The first page names the port, and widens when the others count as blind.
- If over half of an outage of a few lines on each port goes blind before its silence ends, it can still get only tickets. That has no test of its own.

The judge of pages passes CI's 300 stories. Of 900 from the seed 1,200,000, one failed. It fails without these fixes too, and has not been traced:

    silence n0/p0 12; wait 10; outage 3 0; cut n0/p0-2/10-13
