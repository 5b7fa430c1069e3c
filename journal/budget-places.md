# A place in the shared budget

## The problem

The [shared budget](cpu-budget.md) served the caller with the least recent use. Use is forgotten with time, so 1,200 liars that kept the budget full each stayed at about 2.4 ms.
Anything dearer waited until it was given up: a report just after an assignment, or a report of a storm.

## The options

Only the last was built. The others were set aside by reasoning.

| option | why not |
| --- | --- |
| Exempt each collector's first report | The liars' first reports are 18 core-seconds a window, which would starve the log. |
| Let first reports go ahead, within the budget | A request's first bytes are read before it is known to be a report. They would wait behind all the liars' first reports. |
| Let a waiting caller's place improve with time | The liars' places improve too. Large jobs that are sent seconds early then come first. |
| Count, too, all that a caller has used since the last close (chosen) | |

A liar then gets no more done ahead of a report than that report costs. No rule can do better, since a liar can send the same bytes as an honest collector.
Work that is still waiting at a close counts in the next window, or liars would get two turns.

`TestLiarsKeepOutNoJSONReport` has the prices of full size, on two cores, in simulated time. These are the worst of its five attacks:

| the honest collector sends | before | now |
| --- | --- | --- |
| A calm report, of 0.25 ms | 10 ms | 10 ms |
| The same, after 3 ms for an assignment | refused | 4.5 s |
| A report of a storm, of 4 ms | refused | 5.6 s |

## Assignments

An assignment in JSON is now unpacked from the frame that its committee shares. With 3,500 lines that took 83 to 87 µs in three runs, against 876 to 1,094 µs to encode it.
A cache of the JSON itself would have held tens of megabytes, and changed with every window.
