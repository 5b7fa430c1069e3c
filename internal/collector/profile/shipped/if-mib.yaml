# Interfaces: IF-MIB (RFC 2863), EtherLike-MIB (RFC 3635), and what Zabbix and node_exporter make of them.
version: 1
metrics:
  "{ifOperStatus, net.if.status}":
    measures: state
    states: {up: 1, down: 2, testing: 3, unknown: 4, dormant: 5, notPresent: 6, lowerLayerDown: 7}
    healthy: [1]
  "{ifSpeed, ifHighSpeed, net.if.speed}": {kind: gauge, bad: low}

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
  node_network_receive_drop: {<<: *failures, labels: [device]}
  "node_network_{receive,transmit}_{bytes,packets}": {<<: *traffic, labels: [device]}

  # Settings, descriptions, clocks, and traffic that says nothing of the line.
  "if{Number,Index,Descr,Name,Alias,Type,Mtu,PhysAddress,AdminStatus,LastChange,TableLastChange,Specific,OutQLen}": &ignored {ignore: true}
  "if{LinkUpDownTrapEnable,PromiscuousMode,ConnectorPresent,CounterDiscontinuityTime,InUnknownProtos,Stack*,RcvAddress*}": *ignored
  # A shaper drops what it cannot send whenever a subscriber fills the line.
  "{ifOutDiscards, net.if.out.discards, node_network_transmit_drop}": *ignored
  "if{,HC}{In,Out}{NUcast,Multicast,Broadcast}Pkts": *ignored
  "{dot3Stats*, dot3HCStats*, net.if.type}": *ignored
