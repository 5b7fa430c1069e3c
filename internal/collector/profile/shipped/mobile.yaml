# LTE and 5G modems, under the names that mktxp, ModemManager and TR-181 share. Each signal is in decibels, whether or not its name says so.
version: 1
metrics:
  rsrq: &signal {measures: decibels, bad: low}
  # A fixed terminal spends some of its time on a cell that is a few decibels weaker.
  rsrp: &received {<<: *signal, tolerance: 4}
  "{sinr,lte_snr}": &ratio {<<: *signal, signed: true}
  # A modem has these only while it uses 5G. Some give an RSSI only on older networks, and Wi-Fi stations come and go.
  "{{nr,5g,nr5g}_rsrq,rssi}": {<<: *signal, optional: true}
  "{nr,5g,nr5g}_rsrp": {<<: *received, optional: true}
  "{nr,5g,nr5g}_{sinr,snr}": {<<: *ratio, optional: true}
  # A second carrier is added only under load, and the neighbouring cells change.
  "{scc,scc1,scc2,scc3,scc4,scell,ca,neighbor,neighbour}_rsrp": {<<: *received, optional: true}
  "{scc,scc1,scc2,scc3,scc4,scell,ca,neighbor,neighbour}_rsrq": {<<: *signal, optional: true}
  "{scc,scc1,scc2,scc3,scc4,scell,ca,neighbor,neighbour}_sinr": {<<: *ratio, optional: true}
  modemmanager_signal_quality: {kind: gauge, bad: low}

  # These change when the modem is handed to another cell.
  "*_{cellid,pci,earfcn,arfcn,nrarfcn,uarfcn,tac,lac,mcc,mnc,plmn,eci,enb,access_technology}": &ignored {ignore: true}
  "*_{lte,nr,5g,nr5g,cell}_{band,bandwidth,channel,frequency}": *ignored
  "modemmanager_signal_refresh_rate": *ignored
