# The labels that mean the same on every metric.
version: 1

# These say which part of a line is measured. Of names joined by |, only the first that a series has counts:
# an interface that has a name keeps its baseline when the device numbers it anew.
labels:
  - ifName|interface|interface_name|network.interface.name|ifDescr|ifIndex
  - way|dir|direction|network.io.direction
  - lane
  # A bare channel may be only its row in a table, which a modem lists in any order.
  - channel_id|dcid|ucid|frequency|frequency_hz|frequency_mhz|freq|channel|channel_index
  - band
  - phase
  - port

# These say who measures. Series that differ only in them are one series, fed by one poller at a time.
replicas: [
  ha, host, pod, agent, monitor, collector, "*replica*", "*poller*", "*scraper*", "*prometheus*", "*telegraf*", "*standby*",
  # OpenTelemetry's names for what changes when a program is restarted, upgraded or moved.
  service.instance.id, service.version, "telemetry.*", "process.*", "host.*", "os.*", "container.*", "k8s.*",
]
