# Fibre lines. Change the names to those that your poller sends; * matches any text.
version: 1
metrics:
  "*rx_power*": {kind: gauge, bad: low, tolerance: 0.5, limit: -30} # dB, and dBm
  "*tx_power*": {kind: gauge, bad: both}
  "*bias_current*": {kind: gauge, bad: high}
  "*fec_corrected_total": {kind: counter, bad: high}
  "*fec_uncorrected_total": {kind: counter, bad: high}
  "*link_up": {kind: gauge, bad: low}
others: {ignore: true}
