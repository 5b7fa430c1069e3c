# The third test: full size, storms and heavy readers

A model ran these, with unchanged programs, on a shared machine. Each ran once.

    quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 10s --source p-values --windows 200 \
      --readers 40 --aggregator-cores 2 --address-changes 25 --dir DIR FLAGS

Run A added `--seed 7101 --kill leader`. The others added `--seed 7102 --storm-every 10 --storm-share 1 --storm-varied --new-lines 20000`.
The busy readers are `audit/outside/busy_readers.py`. Memory is the kernel's high-water mark, sampled each second. The manual allows 780 MiB, or 860 in a storm.

| run | build | cores | load | windows | deferred | new leaders | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 163f1d3f | 5 | 40 kills of the leader | 200 | 0 | 81 | 639 |
| B | 163f1d3f | 7 | Busy readers. Ten puts of 200,000 addresses, and five of up to 2,000,000 labels. | 200 | 6 | 4 | 2,637 |
| C | With the first four fixes below | 9 | Busy readers, and puts of 200,000 addresses. Then one of every address. | 80 | 6 | 6 | 1,187 |
| D | With shared frames too | 12 | One put of every address | 20 | 3 | 1 | 1,260 |
| E | With all the fixes | 12 | Puts of 2,000,000 labels and 200,000 addresses. Then busy readers. | 66 | 0 | 0 | 918 |

A passed. Each kill cost one election, and each restart another, with one more unexplained. B failed. The later runs were stopped by hand, so **no run of 200 windows with B's load has passed**.
A to C had fewer cores than their voters had threads, and smaller experiments shared those of A and B. C's were 95% busy. Without `--pin` the demo also holds a voter to two threads, where it would [take six](pauses-and-elections.md).

## What held

- No two reads of a window differed. A and B lost no clear fault, and under 0.2% of their alerts were false.
- In a scattered storm on 3% of the lines: 1,500 silences, `verify`, `backup`, and an `apply` that renamed every node. No set took over 0.4 s.

## What broke

- [A large put deferred windows](bugs/large-put-defers-windows.md).
- [Readers of storms took too much memory](bugs/storm-readers-exhaust-memory.md), and so did [a report after rewiring](bugs/report-after-rewiring-takes-memory.md).
- [Elections kept late lists deferred](bugs/elections-keep-late-lists-deferred.md).
- [A large edit floods the links](bugs/large-edit-floods-links.md).
- [The score mistimed late alerts](bugs/score-delays-late-alerts.md).

## What is left

- **Memory near its limit is slow.** A report, a read of history and a storm together bring the live heap near the limit. The garbage collector then took about 45% of the voters' time in C, and 57% in D,
  where the fleet was linking again. Reports took up to a minute, mostly in their queue. Reports now make less garbage, but one by line still holds about 80 bytes a line.
  More room for garbage near the limit might end such a spell sooner, at the price of more memory. It was not tried.
- **C's score lacks 108 clear faults**, in three windows whose lists ended incomplete after links were dropped. That score did not read addenda, and nobody did before the data was deleted. So they are not shown to be lost, or found.
- **E's score lacks 32 clear faults**, all in one calm window with 90,854 undecided lines. Its list ended incomplete, and nine minutes later its addendum was open and empty. The likely cause is [a bug of the simulated fleet](bugs/demo-new-lines-get-noise.md).
- A [later run](size-fixes-tested.md) looked into both scores.
- Not run: 20 million lines, Alertmanager at this size, and a voter that returns with an empty disk in a storm.
- From reading: `FollowLateAlerts` keeps a map entry for each alert of each open list, and `incident.HeldUntil` costs lines times silences.
