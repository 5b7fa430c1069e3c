# A rule's page took other pages away, ended early, or rang for nothing

**Found by** a tester, on real processes, just after [a rule's page became an incident of its own](../a-page-belongs-to-its-reason.md). That change made them all.

## A place was judged without its lines in rules' pages

Each place now counts those lines in every window (`lent.go`), and so does a storm. Nothing new is stored, so a new leader counts the same.

| case | how it showed |
| --- | --- |
| `vp-rule-takes-storm-page` | Four customers' pages took 16 of a storm's 64 lines, and the storm never paged. |
| `vp-rule-takes-half-blind-ports-page` | Four faulty lines, a hospital and five blind ones made no page for their port. |
| `vp-rule-hides-growth-of-acknowledged-port` | A port lost 13 more lines, 4 of them to a splitter's page, and stayed acknowledged. |

`TestAPolicyTakesNoPageAwayAndHeldTicketsAddNone` had missed them, since its stories seldom came near a threshold, and it asked only whether lines were in some page.
It now also tells stories that only just page, and compares the places' pages with and without a rule. All 20 of those failed before the fix.

## The others

Each has a test in `lent_test.go`, which failed before.

| case | cause | fix |
| --- | --- | --- |
| `vp-label-page-ends-while-its-lines-are-down` | A line that failed again got a ticket, where it was too few for its rule. The page drained. | A label's lines also count with the page that has had them, or is open on their port. |
| `vp-silence-end-ends-hospital-page` | Finished work, still muted, took a firing page to make ten. | A muted incident takes no line of a page that is heard. |
| `vp-rule-page-stays-acknowledged-when-ten-fail-again` | The rule's number replaced the usual ten. | Either is enough. |
| `vp-one-line-rings-acknowledged-rule-page` | The page's place narrowed, and rang as it widened again. | It does not narrow within one outage. |
| `vp-moved-line-rings-acknowledged-rule-page` | A moved line was expelled, and widened the page as it came back. | It stays, and the page names the place of most. |
| `vp-slow-dead-node-pages-each-hospital` | The hospitals' page had to be newer than the node's latest ten lines. | It must be young, and no older than the node's incident. |
| `vp-hospital-of-dead-port-pages-afterwards` | Late alerts were judged without the port's lines that had paged since. | Those count. |
| `vp-covered-hospital-pages-as-found-afterwards` | A line that still waited was in no incident, so it passed for one that was over. | Such lines are left out. |
| `vp-one-modem-off-rings-silenced-power-ticket` | Any line that stayed off outlasted a power cut's silence. | They must be enough for a power cut. |

**Cost.** Late alerts do not say when a fault began. So a hospital that fails after its port, and is repaired before it, all within one outage of the cluster, gets a ticket beside the port's page and no page of its own.
A region's page does not count lines in rules' pages beyond those that are grouped with its own in one window.

`BenchmarkAStormWith50000LinesThatPageAlone`, alternately on a busy machine, took 1.1, 2.2 and 1.8 s before, and 1.4, 1.6 and 1.6 s after.
