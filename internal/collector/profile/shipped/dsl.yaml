# DSL lines: ADSL-LINE-MIB (RFC 2662), its extension (RFC 3440), ADSL2-LINE-MIB (RFC 4706), VDSL-LINE-MIB (RFC 3728) and VDSL2-LINE-MIB (RFC 5650).
version: 1
labels:
  - xdsl2LineBand
  - xdsl2ChStatusUnit|xdsl2PMLCurrUnit|xdsl2PMChCurrUnit|adsl2ChStatusUnit|adsl2PMLCurrUnit|adsl2PMChCurrUnit|vdslPhysSide
metrics:
  # Levels are in tenths of a decibel. The two large codes stand for "not available" and "out of range".
  "adsl{Atuc,Atur}CurrSnrMgn": &margin {measures: decibels, scale: 0.1, tolerance: 25, bad: low, no_reading: [2147483646, 2147483647]}
  "{xdsl2LineBandStatusSnrMargin, adsl2LineStatusSnrMarginDs, adsl2LineStatusSnrMarginUs}": *margin
  "adsl{Atuc,Atur}CurrAtn": &attenuation {<<: *margin, bad: high}
  "xdsl2LineBandStatus{Ln,Sig}Atten": *attenuation
  "adsl2LineStatus{Ln,Sig}Atten{Ds,Us}": *attenuation
  vdslPhysCurrSnrMgn: {measures: decibels, scale: 0.25, tolerance: 10, bad: low}
  vdslPhysCurrAtn: {measures: decibels, scale: 0.25, tolerance: 10, bad: high}

  # More speed is never a fault.
  "adsl{Atuc,Atur}{CurrAttainableRate,ChanCurrTxRate}": &rate {kind: gauge, bad: low}
  "{x,a}dsl2{ChStatusActDataRate,LineStatusAttainableRateDs,LineStatusAttainableRateUs}": *rate
  "vdsl{PhysCurrAttainableRate,PhysCurrLineRate,ChanCurrTxRate}": *rate

  # L1 and L2 save power on a line that works, and its data rate stays that of L0. In L3 it is silent.
  "{x,a}dsl2LineStatusPwrMngState": {measures: state, states: {l0: 1, l1: 2, l2: 3, l3: 4}, healthy: [1, 2, 3]}

  # Running totals.
  "adsl{Atuc,Atur}ChanUncorrectBlks": &errors {measures: errors, kind: counter}
  vdslChanBadBlks: *errors
  "adsl{Atuc,Atur}ChanCorrectedBlks": &corrections {measures: corrections, kind: counter}
  vdslChanFixedOctets: *corrections
  "adsl{Atuc,Atur}Perf{Lofs,Loss,Lols,Lprs,ESs,StatSesL,StatUasL}": &failures {measures: failures, kind: counter}
  "vdslPerfData{Lofs,Loss,Lols,Lprs,ESs,SESs,UASs}": *failures
  # One retrain is a small number. The limit is a rate, of one in eight minutes, which a healthy line may pass in three minutes a day.
  "{adslAtucPerfInits, vdslPerfDataInits}": &retrains {<<: *failures, bad: high, limit: 0.002, span: 1m, allowed: 0.2%}

  # Counts for the present quarter of an hour.
  "{x,a}dsl2PMChCurr15MCodingViolations": &errors15 {<<: *errors, restarts: 15m}
  "{adslAtucChanPerfCurr15MinUncorrectBlks, adslAturChanPerfCurr15MinUncorrectBlks, vdslChanCurr15MinBadBlks}": *errors15
  "{x,a}dsl2PM{ChCurr15MCorrectedBlocks,LCurr15MFecs}": &corrections15 {<<: *corrections, restarts: 15m}
  "{adslAtucChanPerfCurr15MinCorrectedBlks, adslAturChanPerfCurr15MinCorrectedBlks, vdslChanCurr15MinFixedOctets}": *corrections15
  "{x,a}dsl2PMLCurr15M{Es,Ses,Loss,Uas}": &failures15 {<<: *failures, restarts: 15m}
  "{xdsl2PMLInitCurr15M,adsl2PMLCurrInit15M}{,Failed}FullInits": &retrains15 {<<: *retrains, restarts: 15m}
  "{adslAtucPerf,vdslPerfData}Curr15MinInits": *retrains15
  "adsl{Atuc,Atur}PerfCurr15Min{Lofs,Loss,Lols,Lprs,ESs,SesL,UasL}": *failures15
  "vdslPerfDataCurr15Min{Lofs,Loss,Lols,Lprs,ESs,SESs,UASs}": *failures15

  # Counts for the present day.
  "{x,a}dsl2PMChCurr1DayCodingViolations": &errorsDay {<<: *errors, restarts: 24h}
  "{adslAtucChanPerfCurr1DayUncorrectBlks, adslAturChanPerfCurr1DayUncorrectBlks, vdslChanCurr1DayBadBlks}": *errorsDay
  "{x,a}dsl2PM{ChCurr1DayCorrectedBlocks,LCurr1DayFecs}": &correctionsDay {<<: *corrections, restarts: 24h}
  "{adslAtucChanPerfCurr1DayCorrectedBlks, adslAturChanPerfCurr1DayCorrectedBlks, vdslChanCurr1DayFixedOctets}": *correctionsDay
  "{x,a}dsl2PMLCurr1Day{Es,Ses,Loss,Uas}": &failuresDay {<<: *failures, restarts: 24h}
  "{xdsl2PMLInitCurr1Day,adsl2PMLCurrInit1Day}{,Failed}FullInits": &retrainsDay {<<: *retrains, restarts: 24h}
  "{adslAtucPerf,vdslPerfData}Curr1DayInits": *retrainsDay
  "adsl{Atuc,Atur}PerfCurr1Day{Lofs,Loss,Lols,Lprs,ESs,SesL,UasL}": *failuresDay
  "vdslPerfDataCurr1Day{Lofs,Loss,Lols,Lprs,ESs,SESs,UASs}": *failuresDay

  # The rest is settings, what a retrain has chosen, or the past. No pattern is so short as to take a user's adsl_line_attenuation.
  "adslAtu{c,r}{Conf,CurrOutput,CurrStatus,InitFailure,Interval,Inv,Perf,Thresh}*": &ignored {ignore: true}
  "adslAtu{c,r}Chan{Conf,CrcBlock,Interleave,Interval,Perf,Prev,ReceivedBlks,TransmittedBlks}*": *ignored
  "{a,v}dslLine{AlarmConf,Coding,Conf,Glite,Specific,TransAtuc,Type}*": *ignored
  "{adslConfProfile, adslAlarmConf}*": *ignored
  "{x,a}dsl2{Line{AlarmCnfg,AlarmConf,Band,Cmnd,Cnfg,Conf,Segment,Status},Ch{AlarmConf,Conf,Status},PM,Scalar,SCStatus,LAlarmConf,LConf,LInv}*": *ignored
  "vdsl{Phys{Curr,Inv,Side},Perf{1Day,Data,Interval},Chan{1Day,CrcBlock,Curr{1,Tx},Interleave,Interval,Invalid,Valid}}*": *ignored
