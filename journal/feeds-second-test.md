# The second test of the feeds

Each run had one aggregator, three collectors and 20 lines, as processes in a network namespace, with windows of 1 s.

## What held

| sender | what it went through |
| --- | --- |
| Prometheus 2.42 and Debian's vmagent, over TLS with a token | A renamed job, a new external label, other intervals, a kill, a failing exporter, and 16 shards for Prometheus. The collectors were paused, killed for a new token and certificate, and stopped for 80 s. No healthy line alerted, and none of four faulty ones read healthy. |
| Remote write 2.0, from a script | Resends, overtaken writes and stale markers |
| OpenTelemetry's JavaScript SDK, in protobuf and JSON | Restarts of either side, a new instance, other intervals and changes of temporality, but for the finds below |
| Deltas in OTLP's JSON, through kfake | Repeated records, added partitions, new leaders, kills, stops and pauses |
| gnmic's events from a script, through kfake | 22 random mishaps with changes of state in them, among them aborted transactions. Compaction left lines blind. |
| kafka-python and kcat | gzip, Snappy, LZ4 and Zstandard |

## Found and fixed

- [A state was held for ever under its old labels](bugs/relabelled-state-is-held-for-ever.md).
- [A log that was cut back brought back an old state](bugs/cut-log-revives-old-state.md). A kfake broker that restarts from an older copy of its `DataDir` shows it.
- [A state was lost unnoticed in an added partition](bugs/moved-state-is-lost-unnoticed.md).
- [An omitted delta read healthy](bugs/omitted-delta-reads-healthy.md), and [a restarting sender's alerted](bugs/restarting-delta-sender-alerts.md).
- [A damaged certificate stopped the collector](bugs/damaged-feed-certificate-stops-collector.md).

`lab/kafka -seconds 20` was timed alternately on an idle machine, three times before these fixes and three after. Any difference is within the noise.
A sample by HTTP took 4.7 to 5.3 µs before and 4.5 to 5.1 after. By Kafka it took 2.7 to 5.9 and 2.1 to 6.6.

## Not settled

- A line's only series of a gauge may stop, or turn to NaN, while it is healthy. The line is then judged by its other metrics.
- After the stop of 80 s, vmagent's lines were blind for over 20 s more. Its own backoff is the likely cause.
- Debian and conda-forge had no Kafka broker, Telegraf, gnmic, Vector, OpenTelemetry Collector or Prometheus 3. So `TestTelegraf` and `TestPrometheus3` still skip.
- Kafka's TLS and SASL, and a renewal of the feed's certificate without a restart, were not run.
