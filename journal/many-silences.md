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

## What is left

Each change of the silences in force costs the tracker one pass over the inventory, if any of them is by place or label. That took about 0.4 s at 2 million lines on one busy core, with 2,500 silences of each kind.
A change of any silence has the tracker index them all again. So while thousands are being added, it uses a good part of a core.
