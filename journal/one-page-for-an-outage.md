# One page for an outage of the cluster

**How it showed.** `TestRealAlertmanagersThroughFailoversAndAnOutage` once heard an outage fire twice.

**Cause.** The page's number is one of its labels. A watchdog took the window after the last that it knew, and the next leader took the first that was deferred. Two simulated stories made those differ every time:

| story | pages before | now |
| --- | --- | --- |
| The watchdog has missed the last commit. | 2 | 1 |
| An outage is acknowledged, and the cluster stalls again while that is recovering. The leader went on counting from the first outage. | 3 | 2 |

The second was not suspected. It needs no race.

| option | why not |
| --- | --- |
| Round the number to a coarser time. | Two aggregators can still fall on either side of a boundary. |
| Keep the next page's number in the log. | The log is what the survivor lacks. And an aggregator that has been cut off for a day would hold the number that a real outage needs. |
| Have the leader ask the watchdogs. | The one that paged may be the one that is down by then. |
| **Ask Alertmanager**, which is what merges the pages. | Chosen. |

Whoever is about to page lists the alerts, and takes the number of a watchdog's alert that began after the outage did. An older alert is not adopted: someone may have acknowledged it at the pager long ago.
The list may delay a page by a second, if an Alertmanager hangs. Where none can be listed, two numbers still make two pages, which is the safe side.

## The end that came twice

The same test once heard an old end again, and that run's log was not kept. Reading found one way: each new leader sent every end of the last four hours again. Alertmanager drops such an end, unless another alert of its group is firing. All outages share a group.
An ended notice now names the runs of Alertmanager that have outlived its end, and those are not told again. An end that has not yet settled is still repeated by a new leader, since it may have been lost.
