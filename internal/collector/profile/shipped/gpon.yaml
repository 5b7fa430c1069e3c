# Fibre terminals. There is no standard MIB, so these are makers' names, and the states of ITU-T G.984.3.
version: 1
metrics:
  # An ONU works in state O5. Before that it is being activated, in O6 it has lost the signal, and in O7 it has been stopped.
  "{onu,ont}_{activation_state,o_state,ploam_state}":
    measures: state
    states: {O1: 1, O2: 2, O3: 3, O4: 4, O5: 5, O6: 6, O7: 7, initial: 1, standby: 2, serialNumber: 3, ranging: 4, operation: 5, popup: 6, emergencyStop: 7}
    healthy: [5]

  # Huawei. An ONT that is off gives 2147483647, and a query that has failed -1. The power at the OLT is 100 dB too high, which changes no difference.
  hwGponDeviceOntControlRunStatus: {measures: state, states: {up: 1, online: 1, down: 2, offline: 2, invalid: -1}, healthy: [1], no_reading: [-1]}
  # Why it last went down: 1 and 2 are a loss of signal, on the port and on the ONT, 3 is a loss of frame, and 13 a dying gasp.
  hwGponDeviceOntControlLastDownCause:
    measures: cause
    states: {los: 1, losi: 2, lobi: 2, LOSi/LOBi: 2, lofi: 3, dying-gasp: 13, invalid: -1}
    no_reading: [-1]
    causes: {power: [13], signal: [1, 2, 3]}
  "hwGponOntOpticalDdm{RxPower,OltRxOntPower,TxPower}": {measures: decibels, scale: 0.01, tolerance: 200, bad: low, no_reading: [2147483647]}
  hwGponOntOpticalDdmBiasCurrent: {kind: gauge, bad: high, tolerance: 50%, no_reading: [2147483647]}
  "{hwGponOntOpticalDdm*, hwGponDeviceOnt*}": {ignore: true}

  # ZTE
  zxAnGponSrvOnuPhaseStatus:
    measures: state
    states: {logging: 1, los: 2, syncMib: 3, working: 4, dyingGasp: 5, authFailed: 6, offline: 7}
    healthy: [4]
    causes: {power: [5], signal: [2], starting: [1, 3]}
  # The ONU's own light is in steps of 0.002 dB over -30 dBm. Less than that wraps around to the top of 16 bits, which is the overload.
  "{zxAnGponRmAni{Rx,Tx}OptLevel, zxGponPonRxOpticalLevel}": {measures: decibels, scale: 0.002, tolerance: 1000, bad: low, overload: 60, no_reading: [65535]}
  # The light at the OLT is in thousandths of a dBm.
  "{zxAnPonRxOpticalPower, zxAnOpticalIfRxPwrCurrValue}": {measures: decibels, scale: 0.001, tolerance: 2000, bad: low, no_reading: [-80000, 65535000, 2147483647]}

  # Nokia passes on the ONT's own reading, which ITU-T G.988 gives in steps of 0.002 dB.
  "gponOntAniOpInfo{Rx,Tx}OpticalSignalLevel": {measures: decibels, scale: 0.002, tolerance: 1000, bad: low, no_reading: [32768, -32768]}
