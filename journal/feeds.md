# The feeds, against their sources

The parsers had been tried with Prometheus 2.42 and the Influx Go client, and Telegraf had been imitated. We read them against the
[remote write 2.0 specification](https://prometheus.io/docs/specs/remote_write_spec_2_0), the sources of Prometheus 3.16.0 and
Telegraf 1.37.2, InfluxDB 1's `models/points.go`, and its API reference. Both programs were built from their Go modules.

| finding | change |
| --- | --- |
| Telegraf passes on Latin-1 and control bytes in tags and text, and InfluxDB's scanner takes them. Our decoder refused the point, so one port description could blind its line for good. | Such bytes read as `?`. |
| Prometheus drops a batch that gets 415, and does not fall back to 1.0. | 2.0 is taken, with the headers that say what was written. |
| A message of one version under the other's content type got 204 and had no effect. | 400. |
| Native histograms vanished uncounted. | Counted as ignored. |
| `/ping` needed the token and named no version; `/health` was missing; `?p=` was not a password. | All added. |
| A body that timed out got 400, on which every sender drops the batch. | 503. |
| The specification asks for the Written headers after any message, and we sent them only after those of 2.0. | Sent for both. |
| The decoder refuses a tab or a lone carriage return in a tag, and those two were not masked. | Masked. One that indents a line becomes a space. |

The specification forbids a 2xx when something was not written, and leaves it to the receiver what written means. We count
all that was not refused. A 400 for each histogram, stale marker or foreign line would have Prometheus log an error for
most batches, and the collector's own counters tell more.

Nothing needed changing in precisions, gzip, booleans, unsigned integers, escapes, stale markers, the status codes that
senders retry, or service discovery.

With 10 s windows and default batching, a collapse alerted after 10 s through Prometheus, and after 20 to 30 s through Telegraf.
