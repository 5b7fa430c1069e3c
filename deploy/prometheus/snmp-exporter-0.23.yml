# snmp-exporter.yml, for SNMP exporters from 0.23 on. They use public_v2 unless a job names another `auth`.
auths:
  public_v2: {version: 2, community: public}

modules:
  quorvet:
    walk:
      - 1.3.6.1.2.1.2.2.1.8
      - 1.3.6.1.2.1.2.2.1.14
      - 1.3.6.1.2.1.2.2.1.20
      - 1.3.6.1.2.1.31.1.1.1.1
    metrics:
      - name: ifOperStatus
        oid: 1.3.6.1.2.1.2.2.1.8
        type: gauge
        indexes: &index [{labelname: ifIndex, type: gauge}]
        lookups: &name [{labels: [ifIndex], labelname: ifName, oid: 1.3.6.1.2.1.31.1.1.1.1, type: DisplayString}]
      - {name: ifInErrors, oid: 1.3.6.1.2.1.2.2.1.14, type: counter, indexes: *index, lookups: *name}
      - {name: ifOutErrors, oid: 1.3.6.1.2.1.2.2.1.20, type: counter, indexes: *index, lookups: *name}
