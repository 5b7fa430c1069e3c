# Optical modules under any maker's name: light that is given as a power, and bit error ratios. transceiver-exporter has the first.
version: 1
metrics:
  "{{rx,tx}_power,{rx,tx}_optical_power,optical_{rx,tx},optical_power,{laser,optical}_{input,output,receive,transmit}_power}_{mw,milliwatts,uw,microwatts,watts}":
    {measures: power, labels: &lane [laser_index]}
  laser_rx_power_dbm: {measures: decibels, bad: low, labels: *lane}
  laser_tx_power_dbm: {measures: decibels, bad: low, signed: true, labels: *lane}
  laser_bias_current_milliamperes: {kind: gauge, bad: high, tolerance: 50%, labels: *lane}
  "transceiver_exporter_{laser_{rx_power,tx_power,bias_current},module_{temperature,voltage}}_{high,low,supports}_*": &ignored {ignore: true}
  "transceiver_exporter_{date_code,driver,encoding,expansion_rom,firmware,identifier,interface_feature,module_supports,powerclass,supported_link,vendor,wavelength}_*":
    *ignored

  # What the correction mends does no harm.
  "{pre_fec_ber,pre_fec_bit_error_{rate,ratio}}{,_max}": {measures: corrections, kind: gauge}
  "{ber,post_fec_ber,bit_error_{rate,ratio}}{,_max}": {measures: errors, kind: gauge}
  "{pre,post}_fec_ber_{min,min_time,max_time,interval}": *ignored
