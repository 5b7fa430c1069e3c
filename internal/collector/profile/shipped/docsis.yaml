# Cable modems: DOCS-IF-MIB (RFC 4546), and CableLabs' DOCS-IF3-MIB and DOCS-IF31-MIB. Each channel is a series, by its ifIndex.
version: 1
labels: [docsIf3CmtsCmUsStatusChIfIndex, docsIf31CmDsOfdmChannelBandIndex]
metrics:
  # The older MIB has the first 13 of these codes, under two other words for 7 and 10.
  "docsIf{,3}CmStatusValue":
    measures: state
    states: {other: 1, notReady: 2, notSynchronized: 3, phySynchronized: 4, usParametersAcquired: 5, rangingComplete: 6, ipComplete: 7,
      dhcpv4Complete: 7, todEstablished: 8, securityEstablished: 9, paramTransferComplete: 10, configFileDownloadComplete: 10,
      registrationComplete: 11, operational: 12, accessDenied: 13, eaeInProgress: 14, dhcpv4InProgress: 15, dhcpv6InProgress: 16,
      dhcpv6Complete: 17, registrationInProgress: 18, bpiInit: 19, forwardingDisabled: 20, dsTopologyResolutionInProgress: 21,
      rangingInProgress: 22, rfMuteAll: 23}
    healthy: [12]
  # As the CMTS sees the modem. An older CMTS leaves a working modem at 6.
  docsIfCmtsCmStatusValue:
    measures: state
    states: {other: 1, ranging: 2, rangingAborted: 3, rangingComplete: 4, ipComplete: 5, registrationComplete: 6, accessDenied: 7,
      operational: 8, registeredBPIInitializing: 9}
    healthy: [8, 6]
  docsIf3CmtsCmRegStatusValue:
    measures: state
    states: {other: 1, initialRanging: 2, rangingAutoAdjComplete: 4, dhcpv4Complete: 5, registrationComplete: 6, operational: 8, bpiInit: 9,
      startEae: 10, startDhcpv4: 11, startDhcpv6: 12, dhcpv6Complete: 13, startConfigFileDownload: 14, configFileDownloadComplete: 15,
      startRegistration: 16, forwardingDisabled: 17, rfMuteAll: 18}
    healthy: [8, 6]
  # A channel that works is told to adjust now and then, which is "continue".
  "docsIf3{CmStatusUs,CmtsCmUsStatus}RangingStatus":
    measures: state
    states: {other: 1, aborted: 2, retriesExceeded: 3, success: 4, continue: 5, timeoutT4: 6}
    healthy: [4, 5]

  "{docsIfSigQSignalNoise, docsIfCmtsCmStatusSignalNoise, docsIf3CmtsCmUsStatusSignalNoise, docsIf3SignalQualityExtRxMER}":
    &signal {measures: decibels, scale: 0.1, tolerance: 25, bad: low}
  # The aim for a received power is 0 dBmV. The CMTS holds each modem to it, so there a rise is a fault too.
  "{docsIfCmtsCmStatusRxPower, docsIf3CmtsCmUsStatusRxPower}": &power {<<: *signal, signed: true, bad: both}
  # A modem is built to receive up to 15 dBmV.
  "{docsIfDownChannelPower, docsIf31CmDsOfdmChannelPowerRxPower}": {<<: *power, bad: low, overload: 15}
  # A modem raises its power to make up for loss on the way.
  "{docsIfCmStatusTxPower, docsIf3CmStatusUsTxPower}": {measures: decibels, scale: 0.1, tolerance: 25, bad: high}
  docsIf31CmUsOfdmaChanTxPower: {measures: decibels, scale: 0.25, tolerance: 10, bad: high}

  "docsIf{SigQ,SigQExt,CmtsCmStatus,CmtsCmStatusExt,3CmtsCmUsStatus}Uncorrectables": {measures: errors, kind: counter}
  "docsIf{SigQ,SigQExt,CmtsCmStatus,CmtsCmStatusExt,3CmtsCmUsStatus}Correcteds": {measures: corrections, kind: counter}
  "docsIf{,3}CmStatus{Resets,LostSyncs,T1Timeouts,T2Timeouts}": &failures {measures: failures, kind: counter}
  "docsIf{CmStatus,3CmStatusUs}{T3Timeouts,T4Timeouts,RangingAborteds}": *failures

  # The rest is settings, frequencies, and counts of what went well.
  "docsIf{Cm*, SigQ*, DownChannel*, UpChannel*, Qos*, Docsis*, 3Cm*, 3Md*, 3Rx*, 3Us*, 3Ds*, 3Signal*}": {ignore: true}
