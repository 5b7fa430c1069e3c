# A second look at the collector's way in

[The whole collector](whole-collector.md) rewrote the sample log and gave the parsers short cuts, without comparing builds. This is that comparison, and some faults on real processes.

| trial | outcome |
| --- | --- |
| 6,000 writes of Influx, remote write and OTLP to the parsers of 932c99ea and of this build. Series changed their order, labels, types and times, and one write in twenty had a wrong byte. | The same 1,121,639 samples, bit for bit, and the same drops and answers, apart from a space that the protobuf library varies on purpose |
| 900 such writes on 120 lines with planted faults, to real collectors: 932c99ea, this build, and this build without `takePlain` | The same statuses and counts, and the same alerts and blind lines in all 150 windows. P-values were not compared. |
| 100 kills by `SIGKILL` at random moments, under three pollers | All 989,445 confirmed samples of the open windows were in the log |
| 40 more, while a limit on the size of files made writes fail partway | All 292,965 were. 635 writes got 503, and later ones were taken. A disk that is really full was not tried. |
| 0.6.0's `data/`, after a kill and after a clean stop | A standing fault went on alerting, and one that was only in the unreported window alerted |
| Five of the parsers' fuzzers for 40 s each, and the race detector on the tests of writes, disks and crashes | No fault in the product |

## What was wrong

- **A prober's finding was lost if it met a failing sync.** That was always so for one that the failing round held. The new log also lost one that came during that round. Findings now wait outside the queue, and are written each second until a round saves them or their window is reported.
- **No test noticed if a packed frame's checksum was ignored.** One does now. The rewritten tests caught five other planted bugs.
- **The test of reused buffers failed under the race detector**, whose pools drop some. It now takes the lower quartile of 200 writes, with a bound of 1 kB in place of a mean of 20 kB.

## The memory of 35,000 lines

One run of `probing cost influx --lines 35000`, with heap profiles, took 364 MiB in its twelfth to fourteenth minute, on three busy cores. Its last live heap was 285 MB:

| what | MB |
| --- | --- |
| Packed series, with those that a window proposes. This swung between 57 and 125. | 78 |
| Dozes, and as much again for proposed ones | 43 |
| Samples that wait for the close | 31 |
| What `noteDoubled` keeps for most series, and never lets go. It began in the first minute, probably with one uneven gap between polls. | 26 |
| Routes and the feed's series | 39 |
| The sample log's last values | 3 |

So it is the test's, and not the log's. The first guess was forecasts, which a calm collector makes only above 25,000 tests.
A build without them took 271 MiB against 218 in one starved run, and 260 against 285 in another, so that is not shown. The close proposes series too.
