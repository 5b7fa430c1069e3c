# Interfaces: IF-MIB (RFC 2863), EtherLike-MIB (RFC 3635), and what Zabbix and node_exporter make of them.
version: 1
metrics:
  "{ifOperStatus, net.if.status}":
    measures: state
    states: {up: 1, down: 2, testing: 3, unknown: 4, dormant: 5, notPresent: 6, lowerLayerDown: 7}
    healthy: [1]
    no_reading: [4]
  # ifSpeed stays at 4294967295 on any faster link.
  "{ifSpeed, net.if.speed}": {kind: gauge, bad: low, no_reading: []}
  ifHighSpeed: {kind: gauge, bad: low}

  "if{In,Out}Errors": &errors {measures: errors, kind: counter}
  "dot3{,HC}Stats{Alignment,FCS,Symbol,InternalMacTransmit,InternalMacReceive}Errors": *errors
  ifInDiscards: &failures {measures: failures, kind: counter}
  "dot3Stats{CarrierSenseErrors,LateCollisions,ExcessiveCollisions}": *failures
  "if{,HC}{In,Out}{Octets,UcastPkts}": &traffic {measures: traffic, kind: counter}

  # Zabbix's templates turn these totals into rates, and a user's own items may not.
  "net.if.{in,out}.errors": {measures: errors, kind: auto}
  net.if.in.discards: {measures: failures, kind: auto}
  "net.if.in.if{,HC}InOctets": &rate {measures: traffic, kind: auto}
  "net.if.out.if{,HC}OutOctets": *rate

  "node_network_{up,carrier}": {measures: state, healthy: [1], labels: [device]}
  "node_network_{receive,transmit}_errs": {<<: *errors, labels: [device]}
  node_network_receive_frame: {<<: *errors, labels: [device]}
  "node_network_{receive_drop,receive_fifo,transmit_fifo,transmit_carrier,carrier_changes,carrier_down_changes}": {<<: *failures, labels: [device]}
  # Linux gives -1 Mbit/s for a speed that it does not know. That is the level of a virtual interface, and a fall for any other.
  node_network_speed_bytes: {kind: gauge, bad: low, labels: [device]}
  "node_network_{receive,transmit}_{bytes,packets}": {<<: *traffic, labels: [device]}

  # Settings, descriptions, clocks, and traffic that says nothing of the line.
  "if{Number,Index,Descr,Name,Alias,Type,Mtu,PhysAddress,AdminStatus,LastChange,TableLastChange,Specific,OutQLen}": &ignored {ignore: true}
  "if{LinkUpDownTrapEnable,PromiscuousMode,ConnectorPresent,CounterDiscontinuityTime,InUnknownProtos,Stack*,RcvAddress*}": *ignored
  # A shaper drops what it cannot send whenever a subscriber fills the line.
  "{ifOutDiscards, net.if.out.discards, node_network_transmit_drop}": *ignored
  "if{,HC}{In,Out}{NUcast,Multicast,Broadcast}Pkts": *ignored
  "{dot3{,HC}{Stats,Control,InPause,OutPause}*, dot3Coll*, dot3Pause*, ifTest{Id,Status,Type,Result,Code,Owner}, net.if.type}": *ignored
  "node_network_{{address,name}_assign_type,device_id,dormant,flags,iface_*,info,address_info,mtu,net_dev_group,protocol_type,carrier_up_changes}": *ignored
  "node_network_{receive_{compressed,multicast,nohandler},transmit_{colls,compressed,dropped,queue_length}}": *ignored
