# Active probes. Change the names to those that your prober sends; * matches any text.
version: 1
metrics:
  "*rtt*": {kind: gauge, bad: high, tolerance: 10%} # A slightly longer route is no fault.
  "*jitter*": {kind: gauge, bad: high}
  "*probes_lost": {kind: gauge, bad: high} # a count or a share for each poll
  probe_success: {kind: gauge, bad: low}
  probe_duration_seconds: {kind: gauge, bad: high, tolerance: 0.015} # It includes the prober's own delays.
others: {ignore: true}
# Routes change for good. After a day, a new delay becomes the baseline.
accept_after: 24h
