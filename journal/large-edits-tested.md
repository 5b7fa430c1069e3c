# Large edits and the memory budget, tested

This is a second look at [large edits](large-edits-in-steps.md) and at [four losses](four-losses-closed.md).

## What was wrong

**A held-up edit undid a newer large put.** Its first try was refused, as it should be. But its automatic repeat gives way only to the edits whose lines the guard has kept, and a put that is built in steps left none.
On a real aggregator, 66aeeab5 kept the large put's address, and the new build wrote the older one over it.

The swap now brings the put's keys, in pieces, and the guard keeps them as it does any edit's. That is 8 bytes a row, as before there were steps. Three other ways were weighed, and not built:

| way | why not |
| --- | --- |
| Refuse such a repeat for good | The API promises that it is not refused, and a second large put could no longer wait for the first. |
| Read from each row which edit gave its address | It misses ping limits, and rows that the put asked for as they were. |
| Let each step leave its own keys | A repeat would give way to a put that is then dropped, and so be lost. |

**A finding that outlived a crash could not be taken back.** The uplink holds an alert that rests on probes while addresses are late, and retracts it if the line has moved. The next run's test knew nothing of those probes, so it did not mark the alert. It now does.
The start of the silence is not logged, so the window's end stands for it. That errs towards blind.

**One name's slow downloads could stop every large answer.** A CSV report by line asked for 120 MiB and its answer on top, which did not fit beside one name's 48. It waited at the head of the queue. Its answer now counts within the 120.

## What is still wrong

A line that is retired and put back while a large put is built gets that put's address, but keeps its old labels and ping limit. Its return copies those from the live table.
To start the large put again would be worse, since its repeat leaves such a line's address alone too. A fix needs an edit that says which facts it inherits.

## On real processes

Three voters, a merger and three collectors took ten puts of 300,000 rows, beside small edits that set addresses and labels, and added, retired and brought back lines.
One put had a bad last row. In four, a leader, the aggregator that had the put, or all of them were killed. A backup was taken during another, and restored.

Seven puts were confirmed, and the other three left nothing. Each time the three exports were the same, and the collectors' targets matched them.
Two small edits that were confirmed in a large put's first two seconds were overwritten by it. The command was probably still reading its file: a put takes its place in the order only when it is sent. None of the other small edits was lost.

A put that changes labels starts again whenever a small edit of one of its lines' labels comes before its first step. Under about two such edits a second, one took 103 s.

Three real collectors probed 48 lines, of which eight shared an address. Its outage opened one incident, which resolved while those lines stayed blind, and relapsed at the next outage.
That also held with one collector of 66aeeab5. With two, the lines read healthy for a while, as they did in that release.
