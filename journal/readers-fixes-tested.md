# The fixes for readers, tested

Somebody who had not written them ran three voters, JSON reporters for 2,000 lines, and a real Alertmanager.

| tried | result |
| --- | --- |
| Six nodes fail and return in an outage, and all voters restart after the page | One page, which ends. |
| A fault paged before the outage, or goes on after it, or its reports keep coming late | One page. |
| A node fails again after its past page was acknowledged | A second page. |
| Its silence has expired or was lifted since, or everything is silenced now | No page. |
| Alertmanager is down throughout | The page comes at its return, and ends. |
| The fault is over 360 windows old, and its backlog is slow | [Repeated pages](bugs/old-outage-pages-again.md). Fixed. |
| A cable fails at once or line by line, again, across a restart, or beside another | One ticket for each cable. A node with one of its lines still pages. |
| A line flaps after a surge, and then its node fails | One summary, and the node pages. This lasted 70 windows, so the three hours' memory was not tried. |
| Reads from a lone survivor | [`quorvet alerts` failed](bugs/alerts-fails-on-a-survivor.md). Fixed. The command of 0.5.0 works as before. |

Without a majority, `N/lines` now answers 503 for a window whose late alerts can grow, where 0.5.0 answered. It needs `stale=true`.
The changes to graphs and the console's Network were only read.

A past fault gets a ticket but no page if its lines have since paged as being without data, even for another cause.

## Changed tests

The four that asserted a resolved warning now assert the new state as exactly. The three known issues keep their stories, except that the past outage is a port's, and `past_test.go` has the node's.
The graph's test counts one more spell. None was loosened.
