# Counts of packets or bytes that went wrong, under any maker's name. By their unit they would be taken for traffic.
version: 1
metrics:
  "*{err,errs,error,errors,errored,crc,fcs,bad,corrupt,corrupted,uncorrected,uncorrectable}_{packets,pkts,octets,bytes}*":
    &errors {measures: errors, kind: auto}
  "*{runt,jabber,undersize,malformed,invalid}_{packets,pkts}*": *errors
  "*{packets,pkts,octets,bytes}_{,in_,out_,rx_,tx_,with_,received_,sent_}{err,crc,fcs,bad,corrupt}*": *errors
  "*{drop,dropped,discard,discarded,lost,missed,failed}_{packets,pkts,octets,bytes}*":
    &failures {measures: failures, kind: auto}
  "*{packets,pkts,octets,bytes}_{,in_,rx_,received_}{drop,discard,lost,missed,failed}*": *failures
  "*corrected_{packets,pkts,octets,bytes}*": {measures: corrections, kind: auto}
  "late_{packets,pkts}*": *failures

  # A loop floods a line with broadcasts, and no download does.
  "*{broadcast,bcast}_{packets,pkts}*": *failures
  "*{packets,pkts}_{broadcast,bcast}*": *failures

  # A queue drops what it cannot send whenever a subscriber fills the line.
  # So does a policer, and a filter drops what it is told to.
  "*{tx,tail,wred,total_red,random,queue,queues,queue_state,qstat_total,rate_limit,policer,firewall}_{drop_packets,{drop,dropped}_{pkts,octets,bytes}}*":
    &ignored {ignore: true}
  "{red,acl,out,egress}_{drop_packets,{drop,dropped,discard,discarded}_{pkts,octets,bytes}}*": *ignored
  "*discard_packets_sent*": *ignored

  # These went well.
  "*{unerrored,no_error,non_error,non_errored}_{packets,pkts,octets,bytes}*": &traffic {measures: traffic, kind: auto}
  "*{packets,pkts,octets,bytes}_error_free*": *traffic
