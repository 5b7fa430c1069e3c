# A sample log of a byte or two a sample

## The problem

A collector of 3,500 lines that is polled every second wrote 37 GB a day, nearly all of it the log of open windows' samples. Each window's file named all 17,500 series again, and gave each sample a number, a time of nine bytes, a value and a word. Each sample also took the log's lock and a map's lookup.

The sync has to stay: a confirmed sample must outlast a power cut.

## The options

| option | outcome |
| --- | --- |
| One long file for many windows | Not built. A window's file is deleted once it is reported, and that deletion is what stops a second report after a crash. A long file would need a synced mark in its place. |
| Compress the old pages | Not built. It adds processor time, and the names would still be written six times a minute. |
| A file of names beside the windows' files, synced before them | Built first. Two tests of slow and failing disks failed, rightly: a write with a new series needed two syncs in a row. |
| **The same, but a window's file has the names that are not yet synced in the other** | Chosen. Every write needs one sync. The names are synced when a window is reported, and a failure there loses nothing. |

A sample is expected to be of the next series, a steady step later, with a decimal value near its last. It is then one varint. Anything else says how it differs. Values come back bit for bit. Frames have a checksum, which the old format lacked.

The number is kept in the series itself, so there is no map. Samples wait in pages that are reused, so a large write makes no garbage.

## Measurements

`go run ./lab/probing --program BUILD cost influx --every 1s --warm-up 2m --measure 1m`, once each, on three cores of a busy machine. The short run includes a young collector's frequent saves.

| | before | names synced first | chosen |
| --- | --- | --- | --- |
| GB written a day | 37.2 | 5.2 | 5.2 |
| % of a core | 2.13 | 1.85 | 1.83 |

## The whole collector, against 0.6.0

This has the [savings of the test](series-with-no-sample.md) too. The builds ran in turn, three times each, on a quiet machine of 32 cores, with `--warm-up 100s --measure 50s`. The four feeds ran side by side. Such a young collector still learns and saves more than a settled one, and the runs ended before they had timed a report.

| feed | % of a core: 0.6.0 | now | GB a day: 0.6.0 | now | private MiB: 0.6.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| Influx, every second | 2.91, 2.97, 3.03 | 1.89, 1.76, 1.91 | 38 to 39 | 5.5 | 30 to 31 | 33 |
| Remote write, every second | 3.04, 3.14, 3.29 | 2.12, 2.14, 2.16 | 41 to 43 | 6.0 | 31 to 32 | 34 |
| Influx, every 10 s | 2.27, 2.01, 2.35 | 1.31, 1.18, 1.21 | 11 to 12 | 3.2 to 3.6 | 29 to 31 | 32 to 34 |
| 35,000 lines in one write, every second | 62, 56, 63 | 16.7, 15.5, 15.8 | 361 to 368 | 28.6 | 220 to 229 | 281 to 314 |

Ten times the lines now cost under ten times as much. Memory has grown, by a tenth and by a third, and where it went was not traced. The targets of 0.55% of a core, 20 MiB and 4 GB a day are all missed.
