# Ten thousand silences

**Problem.** Work was done for each silence and each line, and every stored silence was decoded for each request. See [the bugs](bugs/scale-label-silences-hold-pages.md).

## Finding a line's silence

| option | outcome |
| --- | --- |
| Keep each silence's lines as a set | Not built. Every new address makes another table of labels, so each set would need renewing. And 10,000 silences of one large label would hold it 10,000 times. |
| A table with each line's first silence | Not built. It takes 8 MB at 2 million lines for each of four orders, and a pass over the inventory whenever a silence begins or ends. |
| Look the line up: by its place, its name and its labels, in hash tables of the silences | Chosen. The index holds nothing of the inventory, so no edit outdates it. |

Lists cannot be hashed that way. The index tries each list while it is asked about few lines, and reads them all into chains once the tries have cost as much.
Lines that are in the same lists share a chain, and a list that an earlier one makes needless adds no link.

A list stays in its stored encoding, with a mark every 32 runs. That is about 2 bytes for a scattered line, where a `Set` takes 16.
Lists could have stayed on disk, and then needed no limit. But every change of the silences in force would read them all again, and the tracker would have to handle a failed read in the middle of a window. So they are held, and limited to 20 million lines in all.

## Silences that are over

The state machine keeps a book of the table: four numbers for each silence, and the silence itself until 248 windows after it has lapsed.
A second table by end time would have done too, but needs a migration. The book is rebuilt from the table at each start.

The tracker needs a silence for 124 windows after it has lapsed, to judge the lines that it excused. Before, it was given all of 90 days. One that lags, or takes old late alerts, reads what it needs from the disk.

## Measured

Three voters had one core each, on a busy machine, with 2 million lines and one new address a second.

- With 1,000 daily silences by label, four cuts paged 0.1 to 0.2 s after their windows' close. Before, none did in 200 s.
- With 10,000 silences of all kinds, some ending in every second, and 100,000 lines down under one more: no election, 519 MiB, and pages after 0.6 to 2.3 s. A report took 6 to 11 s.
  Most of the tracker's time went into reading the lists into chains again at each end. That index is now kept, and the cache misses of a batch of lines overlap: `BenchmarkCoverAmongTenThousandLists` went from 2.2 s to 0.4 to 0.5 s. The run was not repeated.
- `BenchmarkAReportOfStorms` has no silences. By region it took 0.93, 0.47 and 0.45 s before, and 0.68, 0.31 and 0.36 s after, in turn. By line it took 1.42, 1.02 and 0.63 s, and 0.81, 0.68 and 0.70 s. That is mostly the machine's noise.

## What is left

Each change of the silences in force costs the tracker one pass over the inventory, if any of them is by place or label. That took about half a second in the second run above.
A change of any silence has the tracker index them all again. So while thousands are being added, it uses a good part of a core.
