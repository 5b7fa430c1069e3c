# The sample log and intake, tested

## The sample log

Pollers wrote random values to a real collector. After each `kill -9`, every confirmed sample of a window that was still open was looked for in its files, bit for bit. No power was cut.

| story | checks | samples looked for | missing |
| --- | --- | --- | --- |
| Killed at random, and again once or twice within 0.3 s of its start | 83 | 171,864 | 0 |
| Frozen five times a second for 70 windows, and killed twice as its names were renewed | 331 | 729,278 | 0 |
| A disk that fills and is freed | 33 | 68,778 | 0 |
| 0.6.0 is killed, and then this build twice | 18 | 44,844 | 0 |
| 3,500 lines of five metrics, 19 s into a window of 30 s, killed twice | 2 | 332,500 each time | **70,356** the second time; 0 once fixed |

A start takes all the old samples again before it writes any. The queue holds 262,144, and the old files were deleted though the rest had not been written.
They now stay until their windows are reported. That also deletes, in the end, those that a full disk has left. Writing during the start was not chosen, since a disk that hangs would hold it up.

## A state that is sought in Kafka

A line with counters and no state was blind until its partition's past had been read: 12 days for a TiB, and the reading begins again whenever the collector's lines change.
A carrier would find that worse than the bug, so it now ends after an hour, counted across restarts. A state that lies deeper is again read late, and is a known issue.
Ending it only by `accept` was not chosen, since every new line would need that.

A new collector's first window also read healthy, since the lack of states was only noted after the report. It is now blind too.

## Rows and runs

The test of targets in runs allows any verdict for 70 polls. That hides a delay: a fall of 14 dB took 35 polls to alert with runs of 5, and read healthy for 19 in a row meanwhile.
With runs of 70, the alert ends in each of the good target's runs. Both are a known issue again. So are untagged rows that are spread over the interval, or are of a delay: a faulty one reads healthy.

## A starved fleet

    quorvet demo --real --lines 16000 --collectors 100 --per-line 21 --window 10s --windows 20

On one shared core, 11 of 230 alerts were false. Each was of a line that had been faulty in the window before.
That fits late samples, which count in the next window so that no fault is lost; the samples themselves were not traced. With 21,000 lines and 124 collectors it was 18 of 87, far over the bound of 5%.

Three collectors in those runs blamed their feed for two values at one time. A simulated poller shows why: one stall does not do it, but many lengthen the mean interval until the polls between two stalls look like one table's rows.
The line then stays blind for minutes after the poller has recovered. A slow walk has the same timing, so we left it as a known issue.

`demo --live` crashed at its first sample, and had no test. It is mended, and has one.
