# Reports of healthy, faulty, unmeasured and silenced time

**Problem.** A month has 259,200 windows. A report of 2,000,000 lines should take under 10 s, agree exactly with the windows, and add nothing to a commit.

## Where the spells live

| option | |
| --- | --- |
| None: read the windows | Reading and condensing one took 0.2 to 0.3 ms, so a month takes about a minute. It is kept for windows that have no spells yet. |
| Write spells as each window is applied | Every commit pays, a late alert rewrites the past, and a release's history needs a migration. Not built. |
| Each aggregator keeps its own file | It needs its own rules for restores, retention and damage. Not built. |
| Daily sums for each line | They cannot be cut at a silence or at the period's ends. Not built. |
| The leader commits chapters of final windows | Chosen. Snapshots, backups and retention treat them like any history, and old windows are condensed in the same way as new ones. |

A chapter has an hour or less, and ends at 256 KiB. One over 1 MiB is not stored, so a scattered storm does not go through the log twice. Reports then read its windows.

Chapters also hold the lines that were added, retired or moved, so a report decodes only the epochs at its ends.
Silences are applied when a report is made. They used to be deleted 90 days after their end, and are now kept with their windows.

## Speed

`go test ./internal/aggregator/spells -run '^$' -bench .` has 2,000 faulty and 10,000 blind lines, scattered, and replaces 100 of either in each window.
That is 52 million spells, and takes 300 MB. It also has 1,000 moves a day and 3,000 silences. The store is in memory. A report uses one core, and the machine was heavily loaded.

| counting | by region | by line |
| --- | --- | --- |
| Each spell as it is read | 28 s | 32 s |
| 256 at a time, with one loop for each look-up | 6.4 to 7.0 s | 7.2 to 9.1 s |
| Queued by blocks of 4,096 lines (chosen) | 4.4 to 4.6 s | 5.7 to 7.2 s |

I had guessed 2 s for the first. Each spell missed the cache three times in a row: for its line, its place and that place's silences.

`go run ./lab/history -windows 259200 -alerts 200 -outage 1m` has as many spells, on five real aggregators of 2 cores, and times the command line.
No collector runs, so each live window has every line undecided. In two runs, the machine had two to three times as much work as cores.

| report | time |
| --- | --- |
| By region, before the old windows are condensed | 37 s |
| By region | 4.5 and 6.6 s |
| By line, all 2,000,000 rows as CSV | 14.5 to 23.8 s |

So the last missed its target there, and I have not found why. `BenchmarkSendingAReportOfTwoMillionLines` sends and reads that many rows in 2 s.
The client asks up to three aggregators when the first is slow, and each then counts.

A report has no pages, since each would count the period again or need a cache of all its rows. CSV is one stream, and JSON has the first rows.

## Tests

Twelve seeded stories are checked against a count of every line at every 1.25 s. They have late alerts, missed, lost and expired windows, edits, silences, restarts and restores, and chapters of any length.
Each release's stored fixture is checked against `/v1/history`'s own reading of its windows.
