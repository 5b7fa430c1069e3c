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
