# Has an OpenTelemetry Collector, of the contrib distribution, pass metrics on to Kafka.
# Each point, or its resource, needs the attributes "node" and "line". The collectors need:
#   --kafka kafka-1.example.net:9092 --kafka-topic telemetry --kafka-format otlp
# Its keys name no node, so every collector reads the whole topic. In a large plant, give each region a topic.
receivers:
  otlp:
    protocols:
      http:
        endpoint: 127.0.0.1:4318

processors:
  # Makes each node a resource of its own.
  groupbyattrs:
    keys: [node]

exporters:
  kafka:
    brokers: [kafka-1.example.net:9092]
    metrics: {topic: telemetry, encoding: otlp_proto}
    # The key is then a hash of the resource's attributes, so a node stays in one partition while they stay the same.
    partition_metrics_by_resource_attributes: true
    # One write at a time keeps the samples in order.
    sending_queue: {num_consumers: 1}

service:
  pipelines:
    metrics:
      receivers: [otlp]
      processors: [groupbyattrs]
      exporters: [kafka]
