# Has an OpenTelemetry Collector pass metrics on to one Quorvet collector. Each point, or its resource, needs the attribute "line".
receivers:
  otlp:
    protocols:
      http:
        endpoint: 127.0.0.1:4318

exporters:
  # Older releases call this exporter otlphttp.
  otlp_http:
    endpoint: http://127.0.0.1:9480
    # One write at a time keeps the samples in order.
    sending_queue: {num_consumers: 1}
    # A sample that is over a minute late is of no use.
    retry_on_failure: {initial_interval: 1s, max_interval: 5s, max_elapsed_time: 60s}
    # For a collector on another machine, use https:// and add:
    # tls: {ca_file: edge-1.pem, server_name_override: quorvet-collector}
    # headers: {Authorization: "Bearer ${env:FEED_TOKEN}"}

service:
  pipelines:
    metrics:
      receivers: [otlp]
      exporters: [otlp_http]
