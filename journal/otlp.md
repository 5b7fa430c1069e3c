# OTLP over HTTP

A carrier's devices are often polled once, into an OpenTelemetry pipeline, which had no way into a collector.

## Reading it

| option | outcome |
| --- | --- |
| Decode with the generated messages | Used only for JSON. An empty point takes two bytes on the wire and over a hundred in memory. |
| Walk protobuf in place, as for remote write | Chosen. A series is known by a hash of its raw attributes. |

The messages come from `go.opentelemetry.io/proto/slim/otlp`, the edition without gRPC. The program grew from 48.55 to 49.02 MB, with newer `golang.org/x` modules.

`BenchmarkParse`, the median of three runs on a busy machine, in nanoseconds a sample: Influx 37, remote write 51, OTLP 52 (39 to 61), and OTLP as JSON 4,600.
Those are gauges of known series under one resource. Before the short cut for a point's usual fields, OTLP took 101.

A real collector of 39 MB read eight million empty points in 0.3 s, and peaked at 55 MB. After 520,000 empty metrics in JSON, just within the limit, it had peaked at 129 MB. It refused five million in 10 ms.

## Delta sums

| option | outcome |
| --- | --- |
| Pass each delta on as a gauge | Where the config declares a counter, a steady 200 errors a poll would be a rate of 0. |
| Teach the test a third kind | A series would change kind with its sender's setting, and lose its baseline. |
| Add them up in the feed | Chosen. The totals are not saved, so a collector's restart looks like a counter's. |

A series remembers the times of its newest eight points, so a retry counts once. A gap of up to eight points is filled at the lower of the rates around it.
Without start times, a long spacing is a gap or a slower sender, whichever changes the rate less. That guess can be wrong if the rate changes by about a third or more in the same poll.
The deltas of a sum that falls give no level, so they are rejected from its first fall.

An SDK omits a delta counter to which nothing was added. It sends the very same when the program no longer polls that interface.
The first calls for a zero and the second for no verdict, so the line is blind. `TestLimitADeltaSumThatIsLeftOutIsNotTakenForZero` holds that.

## Names

We guessed that dotted names would need nothing. Profiles did match them, but 9 of 20 names tried were guessed otherwise: `link.up` was no state.
The guesses are frozen, so the feed turns a name's dots into underscores, and a dot in a config's key fits either. Attributes keep their dots.

With `service.instance.id` and its kin undeclared, a plain restart kept its baselines. But when the old and new programs overlapped, they became two series, and healthy lines were blind for 17 windows.
So the `labels` profile now says that they name a poller. The price is that two targets on one line must differ in some other label.
`host.name` follows the rule for `host`, since it may be what is measured. When the two programs overlapped on different hosts, their totals differed, and a line with errors was blind for one window.

## What was run

The Go SDK's exporter, in simulated time and with every request sent twice, gave the same verdicts as Influx in every window, by either temporality.
`deploy/opentelemetry/feed.yaml` was run once with other ports, in a build of the OpenTelemetry Collector 0.165.0, and all 200 points were taken. Its commented lines for TLS were not run.

## Tested from outside

One real aggregator and three collectors took gzipped JSON for 19 lines, twice in each window of 1 s. One request in 17 was lost, one in 13 overtaken, and one in 5 repeated.
Faults in a gauge, a cumulative sum and two delta sums alerted from the next window, and ended one window after their repair. No other line alerted.
A clean restart of all collectors during the faults changed no verdict. Killing them made the two lines with delta faults blind for a window.
Numbers and enums in either form, hex trace ids, nulls and unknown fields were taken. A wrong token, bad gzip, 200 MiB in gzip and deep nesting were each refused within 0.3 s.
Python's client, which sends all before it reads, got a reset connection for 17 MiB, and so saw no status.

In simulated time, the same counts went to a collector as cumulative sums and as deltas. These differed. The first two are fixed, and the others are known issues:

| event | cumulative | delta |
| --- | --- | --- |
| Three requests with 6,000 errors are overtaken | An alert | None, and the sender gets 200 |
| Every other request is lost for 20 windows, with no start times | No alert | All lines alert for 17 windows. With start times, none does. |
| One request is dated an hour ahead | Blind for 1 window | Blind for 7 |
| The collector restarts, and the sum's name suggests nothing | Never blind | Blind for 1, or 3 after two restarts in a row |

| option for an overtaken delta | outcome |
| --- | --- |
| Add what it has beyond the fill to the next total | The 6,000 errors still gave no alert, since the test forgives one odd poll. |
| Spread that over two polls | They alerted for one window, as a cumulative sum does. But three late polls of usual traffic hid an outage for 3 windows. |
| The same, only if it is within a tenth of the fill or over twice the usual rate | Chosen. The outage alerts as with a cumulative sum. Other points are rejected in the partial success. |

A retry from before the newest eight points cannot be told from a late point, so it is reported as rejected too.

A run of `FuzzOTLPJSON` once failed just as its 20 s ended, and only its last three lines were kept. A run of 560,000 inputs found nothing.
The cause that fits is [a race in Go's fuzzer](https://go.dev/issue/75804), which can report its own deadline as a failure. A target that does nothing at all failed so in 6 of 200 runs of 150 ms, on a busy machine with Go 1.26.8. A count, as in `-fuzztime 500000x`, sets no deadline.
