# DSL lines. Change the names to those that your poller sends; * matches any text.
version: 1
metrics:
  "*snr_margin*": {kind: gauge, bad: low, tolerance: 1, limit: 3} # dB
  "*attenuation*": {kind: gauge, bad: high}
  "*sync_rate*": {kind: gauge, bad: low}
  "*crc_errors": {kind: gauge, bad: high} # a count for each poll
  "*crc_errors_total": {kind: counter, bad: high}
  "*errored_seconds_total": {kind: counter, bad: high}
  # A subscriber who stops streaming is not a fault.
  "*octets*": {ignore: true}
others: {ignore: true}
