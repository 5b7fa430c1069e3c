# Cable modems: DOCS-IF-MIB (RFC 4546), and CableLabs' DOCS-IF3-MIB and DOCS-IF31-MIB. Each channel is a series, by its ifIndex.
version: 1
labels: [docsIf3CmtsCmUsStatusChIfIndex, docsIf31CmDsOfdmChannelBandIndex, docsIf31CmDsOfdmProfileStatsProfileId, docsIf31CmtsUsOfdmaDataIucStatsDataIuc]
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
  "docsIf{3CmStatusUs,3CmtsCmUsStatus,31CmStatusOfdmaUs,31CmtsCmUsOfdmaChannel}RangingStatus":
    measures: state
    states: {other: 1, aborted: 2, retriesExceeded: 3, success: 4, continue: 5, timeoutT4: 6}
    healthy: [4, 5]
  # A modem in partial service has lost some of its channels.
  docsIf31CmtsCmRegStatusPartialSvcState:
    measures: state
    states: {other: 1, none: 2, partialSvcDsOnlyImpaired: 3, partialSvcUsOnlyImpaired: 4, partialSvcDsAndUsImpaired: 5}
    healthy: [2, 1]
  "docsIf31CmtsCm{{UsOfdma,DsOfdm}ChannelCurPartialSvc,{UsOfdma,DsOfdm}ProfilePartialChan}ReasonCode": {measures: state, states: {none: 0}, healthy: [0]}

  "{docsIfSigQSignalNoise, docsIfCmtsCmStatusSignalNoise, docsIf3CmtsCmUsStatusSignalNoise, docsIf3SignalQualityExtRxMER, docsIf3CmtsSignalQualityExtCNIR}":
    &signal {measures: decibels, scale: 0.1, tolerance: 25, bad: low}
  "{docsIf31CmtsCmUsOfdmaChannelMeanRxMer, docsPnmCmDsOfdmRxMerMean}": {<<: *signal, scale: 0.01, tolerance: 250}
  # The aim for a received power is 0 dBmV. The CMTS holds each modem to it, so there a rise is a fault too.
  "{docsIfCmtsCmStatusRxPower, docsIf3CmtsCmUsStatusRxPower, docsIf31CmtsCmUsOfdmaChannelRxPower}": &power {<<: *signal, signed: true, bad: both}
  # A modem is built to receive up to 15 dBmV.
  "{docsIfDownChannelPower, docsIf31CmDsOfdmChannelPowerRxPower}": {<<: *power, bad: low, overload: 15}
  # A modem raises its power to make up for loss on the way.
  "{docsIfCmStatusTxPower, docsIf3CmStatusUsTxPower}": {measures: decibels, scale: 0.1, tolerance: 25, bad: high}
  docsIf31CmUsOfdmaChanTxPower: {measures: decibels, scale: 0.25, tolerance: 10, bad: high}

  "docsIf{SigQ,SigQExt,CmtsCmStatus,CmtsCmStatusExt,3CmtsCmUsStatus}Uncorrectables": &errors {measures: errors, kind: counter}
  "docsIf31{CmDsOfdmProfileStatsUncorrectable,{CmDsOfdmChanPlc,CmtsCmUsOfdmaProfile,CmtsUsOfdmaDataIucStats}Unreliable}Codewords": *errors
  "docsIf31CmDsOfdm{ChanNcpField,ProfileStatsInFrame}CrcFailures": *errors
  "docsIf{SigQ,SigQExt,CmtsCmStatus,CmtsCmStatusExt,3CmtsCmUsStatus}Correcteds": {measures: corrections, kind: counter}
  "docsIf{,3}CmStatus{Resets,LostSyncs,T1Timeouts,T2Timeouts}": &failures {measures: failures, kind: counter}
  "docsIf{CmStatus,3CmStatusUs,31CmStatusOfdmaUs}{T3Timeouts,T4Timeouts,RangingAborteds}": *failures

  # The rest is settings, frequencies, and counts of what went well. An OFDM channel that works corrects most of its codewords.
  "{docsIf*, docsIfCmtsCmStatusValueLastUpdate, docsIf3SignalQualityExtRxMerSamples}": {ignore: true}
