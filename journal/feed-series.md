# Series in a feed

## Reading each series once

**Problem.** Fed 5 metrics of 3,500 lines each second, a collector took 1.6% of a core by Influx and 2.4% by remote write.
Most of it went on decoding the same names every second, and looking them up.

A series is now found by a hash of its text. Each remembers which came after it, and where the collector put it. The library's
decoder still reads every new series, and every row that is not plain. A fuzz test holds the two paths to the same result.

| `go run ./lab/probing cost`, with the same test of the lines | Influx | remote write | memory |
| --- | --- | --- | --- |
| Decoding everything | 1.63% | 2.42% | 38 MiB |
| Known series | 0.90% | 1.28% | 43 MiB |
| Only receiving and decompressing the bytes | 0.05% | 0.23% | |

These are one run each, side by side on a busy 32-core shared virtual machine. Parsing takes 35 and 59 ns a sample
(`go test -bench Parse ./internal/collector/feed`), where Influx took 260. A trial that compared the text with the last write's, and checked no syntax,
took 22 ns; it needs a copy of every series' text, and a fixed order, which Prometheus does not keep. Remote write 2.0 numbers its
labels afresh in each write, so they are still read each time.

**The aim of 0.8% is missed.** With the test that states its null, the figures are 0.9% and, in batches of 10,000, 1.1%. Testing takes about 0.45 of that:
each window is tested once to forecast it, and once to learn from it. A third pass, the early forecast, is skipped for lines that are fed often.
The rest of remote write's cost is mostly for each request, so the shipped config sends large ones.

## When another series comes

**Problem.** The first series kept its metric until it was overdue by half, which is also when its verdict lapses. So a new `ifIndex`, or
a replica's failover, blinded lines although no poll was missed. And any series could take over after a pause or a restart: the upstream
margin was then tested against the downstream baseline.

| option | why not |
| --- | --- |
| Take over as soon as a poll is due | A replica that is nearly a poll behind still leaves a gap of two polls. A second measurement that comes first wins. |
| Merge all series | Replicas double the rate, so bursts of loss look longer, and a failover halves it. |
| Name the replica's label, as Thanos does | It needs configuration, and without it a failover is blind for good. |
| Test each series by itself | Every renumbering starts a new warm-up, in which a fault becomes the baseline. |

These were reasoned out, not measured. The chosen rule holds the other series' newest sample, and gives it to the test when the first is
overdue by a quarter. It tells a replica from another measurement by its values while both run, and saves what it found.
`TestAChangeOfSeriesCostsNoVerdict` has 18 cases, of which the old rule failed 13.

## When it stays unlike

It is tested too, under a name made of its labels: see [the bug](bugs/k39-second-series-untested.md).
Testing it as `NAME (series 2)` was tried first, and [undone](bugs/clients-second-series-learns-its-fault.md).

## What remote write answers

Answering 400 for every sample that is not tested would fail prometheus/compliance, whose series name no line, and would fill a poller's log
after every move. So 400 is for samples that were wanted and lost. The suite's MUST cases went from 86 to 109 of 110. To run it, build
the tests of the module `github.com/prometheus/compliance/remotewrite/receiver` (this was 67b8327a2e93), and give its config a collector's `/api/v1/write`.
