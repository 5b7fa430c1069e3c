# RouterOS, by the exporter mktxp and by MIKROTIK-MIB. mktxp's mobile signals are in the profile mobile.
version: 1
metrics:
  "mktxp_interface_{status,running}": {measures: state, healthy: [1], labels: &interface [name]}
  "mktxp_interface_sfp_{rx_loss,tx_fault}": {measures: state, healthy: [0], labels: *interface}
  # A port that is down has no rate.
  mktxp_interface_rate: {kind: gauge, bad: low, optional: true, labels: *interface}
  mktxp_interface_full_duplex: {kind: gauge, bad: low, optional: true, labels: *interface}
  "mktxp_interface_{rx,tx}_{byte,packet}": {measures: traffic, kind: counter, labels: *interface}
  "mktxp_interface_{rx,tx}_error": {measures: errors, kind: counter, labels: *interface}
  "mktxp_{interface_rx_drop,link_downs}": {measures: failures, kind: counter, labels: *interface}
  mktxp_interface_sfp_rx_power: &light {measures: decibels, bad: low, labels: *interface}
  mktxp_interface_sfp_tx_power: {<<: *light, signed: true}
  mktxp_interface_sfp_tx_bias_current: &bias {kind: gauge, bad: high, tolerance: 50%, labels: *interface}
  # A shaper drops what it cannot send whenever a subscriber fills the line.
  "mktxp_interface_{tx_drop,disabled,actual_mtu,sfp_wavelength,sfp_info}": &ignored {ignore: true}
  "mktxp_lte_{session_uptime,current_operator}": *ignored

  mtxrOpticalRxPower: &thousandths {measures: decibels, scale: 0.001, tolerance: 2000, bad: low, labels: &module [mtxrOpticalName|mtxrOpticalIndex]}
  mtxrOpticalTxPower: {<<: *thousandths, signed: true}
  "mtxrOptical{RxLoss,TxFault}": {measures: state, states: {"false": 0, "true": 1}, healthy: [0], labels: *module}
  mtxrOpticalTxBiasCurrent: {<<: *bias, labels: *module}
  mtxrLTEModemSignalRSRQ: &signal {measures: decibels, bad: low, labels: [mtxrLTEModemInterfaceIndex]}
  mtxrLTEModemSignalRSRP: {<<: *signal, tolerance: 4}
  mtxrLTEModemSignalRSSI: {<<: *signal, optional: true}
  mtxrLTEModemSignalSINR: {<<: *signal, signed: true}
  "{mtxrOptical{Index,Name,Wavelength}, mtxrLTEModem{InterfaceIndex,CellId,EnbId,SectorId,Lac,AccessTechnology,IMEI,IMSI,UICC,RAT}}": *ignored
