# A modem's own data model: the Broadband Forum's TR-181 (Device:2.22), and the DSL names that TR-098 shares with it.
# A # stands for the number of an instance, as in Device.DSL.Line.1. Each Status and LinkStatus comes as a word, which needs no profile.
version: 1
metrics:
  "{Up,Down}streamNoiseMargin": &margin {measures: decibels, scale: 0.1, tolerance: 25, bad: low}
  "{Up,Down}streamAttenuation": {<<: *margin, bad: high}
  "{Up,Down}stream{MaxBitRate,MaxRate,CurrRate}": &rate {kind: gauge, bad: low}
  "{DSL.Channel.#.ACTNDR, FAST.Line.#.{ETR,ATTETR}{ds,us}, Ethernet.Interface.#.CurrentBitRate}": *rate

  # The least level that it can give is that of no light.
  Optical.Interface.#.OpticalSignalLevel: &light {measures: decibels, scale: 0.001, tolerance: 2000, bad: low, no_reading: [-65536]}
  Optical.Interface.#.TransmitOpticalLevel: {<<: *light, signed: true}
  ANI.#.Transceiver.#.RxPower: &onu {measures: decibels, scale: 0.1, tolerance: 20, bad: low}
  ANI.#.Transceiver.#.TxPower: {<<: *onu, signed: true}

  # Showtime's counts start again at each retrain.
  "Stats.Errors{Sent,Received}": &errors {measures: errors, kind: counter}
  "Stats.{Total,Showtime}.{XTU{R,C}{CRC,HEC}Errors,RTXUC}": *errors
  "Stats.{Total,Showtime}.{XTU{R,C}FECErrors,RTXTX}": &corrections {measures: corrections, kind: counter}
  "Stats.{Total,Showtime}.{ErroredSecs,SeverelyErroredSecs,LOSS,LORS,UAS}": &failures {measures: failures, kind: counter}
  "Stats.QuarterHour.{XTU{R,C}{CRC,HEC}Errors,RTXUC}": {<<: *errors, restarts: 15m}
  "Stats.QuarterHour.{XTU{R,C}FECErrors,RTXTX}": {<<: *corrections, restarts: 15m}
  "Stats.QuarterHour.{ErroredSecs,SeverelyErroredSecs,LOSS,LORS,UAS}": {<<: *failures, restarts: 15m}
  "Stats.CurrentDay.{XTU{R,C}{CRC,HEC}Errors,RTXUC}": {<<: *errors, restarts: 24h}
  "Stats.CurrentDay.{XTU{R,C}FECErrors,RTXTX}": {<<: *corrections, restarts: 24h}
  "Stats.CurrentDay.{ErroredSecs,SeverelyErroredSecs,LOSS,LORS,UAS}": {<<: *failures, restarts: 24h}

  # Settings, clocks, what a retrain has chosen, and traffic that says nothing of the line.
  "{DSL,FAST}.Line.#.{Enable,EnableDataGathering,Upstream,LineNumber,SuccessFailureCause,{Up,Down}streamPower,UPBOKLE,UPBOKLER}": &ignored {ignore: true}
  "DSL.Line.#.{{ACTRAMODE,ACTINPROC,SNRMROC,TRELLIS,ACTSNRMODE}{ds,us},LastStateTransmitted{Up,Down}stream,RXTHRSHds,LIMITMASK,US0MASK,ACTUALCE}": *ignored
  "DSL.Line.#.{XTURANSI{Std,Rev},XTUCANSI{Std,Rev},INM{IATO,IATS,CC,INPEQMODE}ds}": *ignored
  "FAST.Line.#.{LastTransmitted{Up,Down}streamSignal,FEXTCANCEL{ds,us},SNRMRMC{ds,us},MINEFTR}": *ignored
  "DSL.Channel.#.{Enable,LPATH,INTLVDEPTH,INTLVBLOCK,ActualInterleavingDelay,ACTINP,ACTINPREIN,INPREPORT,NFEC,RFEC,LSYMB}": *ignored
  "{Optical,Cellular,Ethernet,PPP,IP}.Interface.#.{Enable,Upstream,MaxBitRate,MaxMTUSize,MaxMRUSize,CurrentMRUSize}": *ignored
  "{Lower,Upper}{Optical,TransmitPower}Threshold": *ignored
  "Stats.{{Total,Showtime,LastShowtime,CurrentDay,QuarterHour}Start,{Total,Showtime,CurrentDay,QuarterHour}.Success{BSW,SRA,FRA,RPA,TIGA}}": *ignored
  "Stats.{{Multicast,Broadcast}Packets{Sent,Received},UnknownProtoPacketsReceived}": *ignored
