# OpenConfig's interfaces, Ethernet and transceivers, as gnmic and Telegraf name their paths.
# A name here is the end of a path. Telegraf's gnmi input gives the path's key as the label "name".
version: 1
metrics:
  "{interface,interfaces,subinterface,state,gnmi,openconfig,ifstate,ifcounters}/oper-{status,state}":
    measures: state
    states: {UP: 1, DOWN: 2, TESTING: 3, UNKNOWN: 4, DORMANT: 5, NOT_PRESENT: 6, LOWER_LAYER_DOWN: 7, ACTIVE: 1}
    healthy: [1]
    no_reading: [4]
    on_change: true
    labels: &interface [name, subinterface_index]
  "{,if}counters/{in-errors,out-errors,in-fcs-errors,in-crc-errors,in-block-errors,in-carrier-errors,in-{jabber,fragment,undersize}-frames,in-symbol-error,in-mac-errors-rx,out-mac-errors-tx}":
    {measures: errors, kind: counter, labels: *interface}
  "{,if}counters/{in-discards,in-late-collision,carrier-transitions,link-transitions,interface-transitions}":
    {measures: failures, kind: counter, labels: *interface}
  "{,if}counters/{in,out}-{octets,pkts,unicast-pkts}": {measures: traffic, kind: counter, labels: *interface}

  # SR Linux has these in a model of its own.
  "statistics/{in-error,in-fcs-error,out-error}-packets": {measures: errors, kind: counter, labels: *interface}
  "statistics/{in-discarded-packets,carrier-transitions}": {measures: failures, kind: counter, labels: *interface}

  "input-power/{instant,avg,latest-value}": &light {measures: decibels, tolerance: 2, bad: low, labels: &part [component_name|name, index]}
  # Many lasers are set to 0 dBm.
  "output-power/{instant,avg,latest-value}": {<<: *light, signed: true}
  "laser-bias-current/{instant,avg}": {kind: gauge, bad: high, tolerance: 50%, labels: *part}
  "fec-uncorrectable-{blocks,words}": {measures: errors, kind: counter, labels: *part}
  "fec-corrected-{blocks,bytes,bits}": {measures: corrections, kind: counter, labels: *part}

  "{input-power,output-power,laser-bias-current}/{min,max,min-time,max-time,interval,upper,lower}": &ignored {ignore: true}
  "{,if}counters/{in,out}-{broadcast-pkts,multicast-pkts,8021q-frames,mac-control-frames,mac-pause-frames}": *ignored
  "{,if}counters/{resets,in-single-collision}": *ignored
  "statistics/{{in,out}-{broadcast,multicast}-packets,out-mirror-{octets,packets}}": *ignored
  "{out-discards,out-discarded-packets,in-unknown-protos,last-clear,admin-status}": *ignored
  "{interface,subinterface,state}/{ifindex,mtu,enabled,logical,management,loopback-mode,last-change}": *ignored
  "{target-output-power,output-frequency,hold-time/state/{up,down},{laser-temperature,module-temperature,supply-voltage}-{upper,lower}}": *ignored
