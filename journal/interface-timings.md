# Timing every interface

**Problem.** Most commands had been timed only by benchmarks, on synthetic names. These runs use the real programs.
The files have serial numbers for names, IPv6 addresses, and ports and nodes of uneven size. That of 20,000,000 lines is 1.4 GB.
Aggregators had 2 cores each, on a machine of 32 whose load was 20 to 500. So core-seconds say more than seconds. Each figure is one run.

## 20,000,000 lines, on one aggregator with no collectors

| | seconds before | after | core-seconds before | after |
| --- | --- | --- | --- | --- |
| `init` | 80 | 66 | 57 | 48 |
| The first start | 23 | 14 | 16 | 12 |
| A restart | 13, 14, 14 | 10, 10, 13 | 13, 15, 15 | 10, 11, 12 |
| `apply --dry-run`, with 1,000 rows changed | 47, 64 | 40, 42 | 63, 79 | 33, 43 |
| `apply` | 179* | 45 | 128* | 52 |
| `inventory export` | 20* | 12 | 17* | 13 |
| A search that finds nothing | 5.0 | 2.6, 3.1 | 5.2 | 2.1, 2.5 |
| A report of one node's lines | 1.4 | 0.8, 0.9 | 1.6 | 0.8, 1.1 |
| A report by port, its first rows | 2.4 | 1.5, 1.6 | 2.5 | 1.2, 1.7 |
| `report --by line --csv`, with the client's time | 66* | 17 | 68* | 20 |
| `inventory put` of 1 address, and of 10,000 lines | 0.07, 0.5 | | | |
| `backup`, of 312 MB | 12 | 13 | | |
| `restore` | | 13 | | |

\* These had windows of 10 s and not a minute, whose undecided lines took about a quarter of the processor, and a far higher load. They overstate the gain.

The most memory was 3.9 GiB at the first start and 3.2 to 3.5 GiB in `apply`, both before and after. A report by line took 3.2 GiB, and now takes 2.8.

## Smaller clusters

With 200 lines, each of 18 commands took at most 0.05 s, and each of the console's pages under 0.1 s.

| 2,000,000 lines | seconds |
| --- | --- |
| Before: `plan`, `init`, `apply`, `inventory export`, `backup` | 4.3, 5.6, 9.6, 2.8, 1.4 |
| In a storm on half the lines: `alerts` as text, CSV and JSON | 0.7, 1.1, 1.0 |
| There: `incidents`, `network`, `events`, `status`, `suspects`, `history`, `evidence`, `graph` | 0.05 to 0.24 |
| There: the console's report, and its other pages | 0.6, and at most 0.22 |
| With a month of windows: `history`, `windows` | 0.4, 3.2 |
| That month's report of one line, before and after | 10.6; 0.7, 1.2 |
| By region, before and after | 4.2, 23; 5.2, 6.9, 6.9, 16 |
| By line as CSV, before and after | 10.5, 28; 12, 13, 14, 14, 18, 29, 32, 34 |

**The last still misses its 10 s, and shows no gain.** Both builds gave the same bytes. Counting alone takes 7 to 8 s in either, with a flat profile.
That cluster has no collectors, and its replicas used three cores between them whatever was asked. Where the rest of the time goes was not found. It should be timed with a fleet.

## What changed

**One replica counts a report.** The client had asked three, which at 20,000,000 lines is up to a gigabyte on each of three voters. The price is that the quickest of three no longer wins, which may explain the slowest runs above.
The command also parsed the CSV only to write it again: 2.7 core-seconds, now 0.5. A narrowed report now skips the spells of other lines.

**A graph decodes no old inventory.** After 16 moves and four checkpoints at 2,000,000 lines, the first graph took 9.3 s and held 443 MiB. Ten times that would endanger a voter.
It now reads only who had which line, in 1.2 s and 16 MiB (`BenchmarkFirstGraphAfterMoves -watched-lines 2000000`). If no two neighbouring ids share a committee, that is 8 bytes a line, and as much for each regrouping.
The new test found that the old search missed the first committee of a line that was added while a move was staged.

**`apply`** spent about two fifths of its time collecting garbage, which the profile at 2,000,000 lines did not show. Places now share their names, rows are reused, and only nodes that gain a place have their spelling checked.
Facts are read in order, and the JSON is decoded in place. These were not timed one by one.

**Edits do not double a restart.** `BenchmarkRestartAfterEdits` starts with no addresses. Once a line has one, a start builds the index of names. At 1,000,000 lines that is 56 ms of a difference of 60.
So with addresses the first edit is quick, and without them it builds the index. Reading slots ahead took that from 3.1, 4.0 and 8.6 s to 2.0, 3.3 and 2.7 s, at 20,000,000 lines.

## Graphs, tested from outside

Five real collectors were fed a gauge and a counter for 200 lines, with a new value each minute. Each collector's gauge had its own offset.

- Every point of 20 lines was within half a rounding step of the median that was fed.
- All collectors and aggregators were restarted, three collectors by `kill -9`. Earlier points were unchanged. The minute under way became a gap, which the manual now says.
- With one collector dead and one frozen, a graph took 2 s, and its ranges held the true median. With a third gone it said that there was no majority. A retired line kept its graph.
- With 100 requests waiting at each aggregator, 15 windows took 7 to 32 ms. The 12 between those floods took 6 to 22 ms. Both medians were 13 ms, or just under.
- But every other graph then timed out, with "no aggregator can answer". Tokens now take turns, and another token's graph took 0.4 s in a flood.

## With storms and large edits behind it

Three real voters with 2.5 million lines, all with addresses, after 15 windows of which five were storms, and edits that had rewired a million lines and added 500,000. They shared five cores with 2,100 collectors. Each figure is one run, written to a file.

| | seconds |
| --- | --- |
| `alerts` of 2 million lines as text, JSON and CSV | 0.7, 1.1, 1.4 |
| `incidents`, `verify` | 0.2, 0.8 |
| `report` by region and by port | 1.6, 2.1 |
| `report --by line`, 3.5 million rows, as CSV and as text | 6.0, 12.9 |
| A search that finds nothing, `inventory export` | 1.2, 3.4 |
| `backup`, `restore` | 2.0, 1.8 |

**The worst is the report by line as text**, of which over half is the command's own parsing and aligning of 413 MB. The aligning is now [a quarter quicker](large-edits-tested.md#what-was-fixed). `backtest` and small clusters were not timed again.

**Counting a report** was timed with the benchmarks of `aggregator/spells`, old and new side by side, once each.

| 2,000,000 lines | seconds before | after | MB allocated before | after |
| --- | --- | --- | --- | --- |
| Five storms, by region | 0.73 | 0.48 | 177 | 61 |
| Five storms, by line | 1.94 | 0.99 | 273 | 84 |
| A month, by region | 17.3 | 11.1 | | |
| A month, by line | 17.2 | 17.0 | | |

Columns alone made the month slower, at 19 and 24 s. A spell that meets no silence and no deferred window now takes a short path, and rows are sorted by digits. The month by line still misses its 10 s: each of its 52 million spells waits for memory.

**A search** now rules out 64 names, or their labels, with one pass over their bytes. Searching a storm's lines had taken a quarter of a busy voter's processor. The gain was not timed by itself.

## A restart of all aggregators

Decoding an inventory of 2 million lines takes 0.24 s and not 0.52, in three runs each. A start no longer waits for the index of names.
With 20 million lines that all have addresses, three voters that shared five cores were loaded in 4.5 s, and had a leader 1.3 s later.

A stop took 2.7 s, and once 7.9 s, at full size on five cores. In the slow one the log had closed after 1.4 s, and other work took the rest to notice. The process now waits 0.2 s for that.
Before both changes, three such restarts just after a set deferred one window. The fleet's 36,000 handshakes then had the same five cores, and the voters' calls to each other waited 8 s behind them in the kernel's queue. That was not run again.
