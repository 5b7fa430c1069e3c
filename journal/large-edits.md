# Edits of every line

An edit is all or nothing, so one command applies it, and windows wait meanwhile. That [took 45 s](bugs/large-put-defers-windows.md) for 2,000,000 shuffled addresses.
In order, 500,000 took 2.1 to 3.5 s. Three quarters of the table's share of that went into finding who owns each address, nearly all in misses of the processor's cache.

| option | result |
| --- | --- |
| Keep edits encoded, and sort them by line before they enter the log | Each page is written once. Chosen. |
| Walk the index for each address, without the maps | Not built: by the profile, still about 7 s for 2,000,000. |
| For a large edit, read the table in order, and note in a bitmap of hashes which addresses occur twice | Only those are walked. With the first option, 3.9 s for 2,000,000, at a load of 150 on 32 cores. Chosen. |
| Prepare the new table beside the log, and swap it in | Not tried. The feed of addresses changes the table meanwhile, so it needs a merge and a new command. |

The two chosen parts were not timed apart. `BenchmarkReaddressingEveryLine` with `-lines 2000000` gives the wait.
No command changes its meaning: the same addresses are settled as before, and a log with unsorted edits gives the same table.

The voter that takes a request parses one row at a time, and drops the body once it has read them. A repeat after a 412 parses it all again.

**What is left.** The wait still grows with the rows, so an edit of 20 million addresses would defer windows. That needs the last option.
