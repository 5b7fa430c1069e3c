# The collector's memory

**Problem.** A collector of 3,500 lines and 5 metrics should stay under 40 MiB.
The first real process held 56 MiB, over a live heap of 11 MB. Figures are resident
MiB from the script that `lab/probing` has replaced, with `GOMAXPROCS=2`, one run each, and include
about 19 MiB of the program's own pages.

| step | after a run | peak | CPU |
| --- | --- | --- | --- |
| Go's default garbage collection | 56.4 | 56.4 | 1.6% |
| `GOGC=10` | 35.7 | 43.9 | 1.6% |
| Baselines saved a metric at a time; the test's state had grown meanwhile | 40.1 | 49.2 | 1.8% |
| Series looked up in slices, not a map | 50.5 | 52.0 | 1.4% |
| Memory returned after each save | 39.4 | 49.7 | 1.4% |
| Baselines streamed into their file, 128 series at a time | 38.9 | 38.9 | 1.5% |
| The same, run for 690 s in place of 360 | 39.6 | 40.9 | 1.5% |
| The same, for 660 s | 38.9 | 40.4 | 1.4% |
| `GOGC=5`, for 360 s | 38.5 | 38.5 | 1.4% |
| The same, twice for 660 s | 38.8, 39.1 | 39.9, 39.8 | 1.4% |

The 50.5 was read a minute after a save. That the runtime had not yet returned the
save's memory is a guess, which the next row supports. Without `GOMAXPROCS`, on 32
cores, the second and third rows took about 2 MiB more and 2.1 to 2.3% of a core.

**Wrong guess.** That saving a metric at a time would bring the peak under 40. It
cut a save's allocations from 18 to 12 MB, and the peak was still 10 MiB over: gob
buffers each value whole, and the file was built in memory too.

**The price of streaming** is that the test's lock is held while the file is written,
though not while it is synced. Saves fall between closes, so only a disk that blocks
plain writes for a quarter of a window delays a report. At 35,000 lines the peak fell
from 280 to 181 MiB. No run was longer than 12 minutes.

That price proved [too high](ci.md#a-drill-that-failed-once). The file, which is compressed by now, is again built in memory.

## Finding slack

Forecasts and a later settling took the process to 40.4 MiB. And every run above had set `GOMAXPROCS=2`, which users will not.
These are peaks, one run each, of 320 to 660 s.

| step | `GOMAXPROCS=2` | not set |
| --- | --- | --- |
| A pattern for token names counted to 63 over Unicode classes: 2.5 MB in every process. Removed. | 39.0, 38.8 | 41.1 |
| The collector limits itself to two cores | | 40.0, 40.6 |
| It does so before the command line's parser is built, and keeps no memory profile | | 39.2 |
| That parser has only the collector's commands | | 37.8 |
| Free pages are returned once a window (shipped) | | 36.2 |

Unmapping the program's pages after start-up would lower the figure further and free nothing, since they stay in the page cache. Not built.

The forecasts and these collections cost CPU: 1.9 to 2.1% of a core, parsing included, where it was 1.4%.
