# A page had the wrong labels, or a share went by old ones

**Found by** testers of pages and of clients, on real processes.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `page-found-afterwards-lacks-labels` | No route by `team` took the page. | Labels came only from lines that are affected now. | Such an incident has those of all its lines. | `TestAPageThatIsFoundAfterwardsHasThePolicysLabels` |
| `policy-label-from-a-sample` | A node with one hospital among 2,000 homes paged with `tier=home`. | Only 512 lines were read. | If those agree, all are read. | `TestALargeIncidentGetsNoLabelThatOneOfItsLinesLacks` |
| `policy-share-uses-old-labels` | Three of a splitter's 20 lines paged as 75%. | A value's lines were kept for 30 windows, whatever was edited. | Each edited block of 64 lines is read again. | `TestAShareGoesByTheLabelsAsTheyAreNow` |

**Cost.** A page whose lines share one of the `alert_labels` reads that label of all its lines as it goes out. Later windows read a sample, and the lines that join.
