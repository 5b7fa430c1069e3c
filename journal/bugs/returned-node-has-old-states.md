# A node that returned to a relay had its old states

**How it showed.** A relay held a link as down, and died. Its node was given to another, through which the link came up. The node was given back, and new collectors alerted for that link.

**Cause.** A relay keeps the values of lines that are not its own, since a state may come before the inventory has its line. Nothing said that it had missed changes.

**Fix.** Each table has a number, and a node keeps that of the table that gave it to its relay: its term. A relay forgets the lines of a node whose term is new, but for what came in the last 14 s. The journal says so before the new duty is saved. After a start, members wait up to 7 s for the relay's first word with an aggregator.

| option | why not |
| --- | --- |
| Forget a line when it leaves the duty. | The usual reason to move a node is that its relay is down, and that one never sees it leave. |
| Let collectors drop states that are dated before the term. | Some devices date a state by its last change, so to send it again would not help. |

**A wrong guess.** The first test had the link fail while the node was away, and passed without the fix. The cluster knew that fault, so the new collectors did not call the line healthy.
