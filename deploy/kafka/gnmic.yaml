# Has gnmic stream each device's interfaces to Kafka. Name each target as its node in the inventory. The collectors need:
#   --kafka kafka-1.example.net:9092 --kafka-topic telemetry --kafka-format gnmic --line-label source,interface_name
# A collector's log then gives the --kafka-hash and --kafka-keys with which it need not read the whole topic.
# gnmic takes the devices' credentials from GNMIC_USERNAME and GNMIC_PASSWORD.
targets:
  olt-7:
    address: olt-7.example.net:57400

subscriptions:
  # The subscription's name is part of the key: {node}:::lines from gnmic 0.43 on, and {node}_lines before.
  # With only one, a node stays in one partition.
  lines:
    stream-subscriptions:
      - paths: [/interfaces/interface/state/counters]
        stream-mode: sample
        sample-interval: 10s
      - paths: [/interfaces/interface/state/oper-status]
        stream-mode: on-change
        # A collector that is given a line learns its state from the next heartbeat.
        heartbeat-interval: 60s

outputs:
  quorvet:
    type: kafka
    address: kafka-1.example.net:9092
    topic: telemetry
    format: event
    insert-key: true
