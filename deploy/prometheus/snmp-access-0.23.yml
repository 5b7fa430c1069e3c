# snmp-access.yml, for SNMP exporters from 0.23 on. They use public_v2 unless a job names another `auth`.
auths:
  public_v2: {version: 2, community: public}

modules:
  gpon_huawei_states:
    <<: &often {max_repetitions: 50, timeout: 3s, retries: 1}
    walk: [1.3.6.1.4.1.2011.6.128.1.1.2.46.1.15, 1.3.6.1.4.1.2011.6.128.1.1.2.46.1.24, &ifName 1.3.6.1.2.1.31.1.1.1.1]
    metrics:
      - name: hwGponDeviceOntControlRunStatus
        oid: 1.3.6.1.4.1.2011.6.128.1.1.2.46.1.15
        <<: &onu
          type: gauge
          indexes: [{labelname: ifIndex, type: gauge}, {labelname: onu, type: gauge}]
          # The ifIndex stays until relay-feed.yml drops it. Without it, two interfaces with one name, or none, would fail the whole walk.
          lookups: &port [{labels: [ifIndex], labelname: ifName, oid: *ifName, type: DisplayString}]
      - {name: hwGponDeviceOntControlLastDownCause, oid: 1.3.6.1.4.1.2011.6.128.1.1.2.46.1.24, <<: *onu}

  gpon_huawei_levels:
    <<: &seldom {<<: *often, max_repetitions: 4, timeout: 10s}
    walk: [1.3.6.1.4.1.2011.6.128.1.1.2.51.1.4, *ifName]
    metrics:
      - {name: hwGponOntOpticalDdmRxPower, oid: 1.3.6.1.4.1.2011.6.128.1.1.2.51.1.4, <<: *onu}

  gpon_zte_states:
    <<: *often
    walk: [1.3.6.1.4.1.3902.1082.500.10.2.3.8.1.4, *ifName]
    metrics:
      - {name: zxAnGponSrvOnuPhaseStatus, oid: 1.3.6.1.4.1.3902.1082.500.10.2.3.8.1.4, <<: *onu}

  gpon_zte_levels:
    <<: *seldom
    walk: [1.3.6.1.4.1.3902.1082.500.20.2.2.2.1.10, *ifName]
    metrics:
      - name: zxAnGponRmAniRxOptLevel
        oid: 1.3.6.1.4.1.3902.1082.500.20.2.2.2.1.10
        type: gauge
        indexes: [{labelname: ifIndex, type: gauge}, {labelname: onu, type: gauge}, {labelname: ani, type: gauge}]
        lookups: *port

  # A CMTS numbers its modems anew when it restarts, so they go by their MAC addresses.
  docsis_states:
    <<: *often
    walk: [1.3.6.1.4.1.4491.2.1.20.1.3.1.6, &mac 1.3.6.1.4.1.4491.2.1.20.1.3.1.2]
    metrics:
      - name: docsIf3CmtsCmRegStatusValue
        oid: 1.3.6.1.4.1.4491.2.1.20.1.3.1.6
        type: gauge
        indexes: [{labelname: modem, type: gauge}]
        # The number stays until relay-feed.yml drops it. Without it, two modems that leave during a walk would fail it.
        lookups: &modem [{labels: [modem], labelname: mac, oid: *mac, type: PhysAddress48}]

  docsis_levels:
    <<: *often # A CMTS measures these itself.
    walk: [1.3.6.1.4.1.4491.2.1.20.1.4.1.3, 1.3.6.1.4.1.4491.2.1.20.1.4.1.4, 1.3.6.1.4.1.4491.2.1.20.1.4.1.9, *mac]
    metrics:
      - name: docsIf3CmtsCmUsStatusRxPower
        oid: 1.3.6.1.4.1.4491.2.1.20.1.4.1.3
        <<: &upstream
          type: gauge
          indexes: [{labelname: modem, type: gauge}, {labelname: docsIf3CmtsCmUsStatusChIfIndex, type: gauge}]
          lookups: *modem
      - {name: docsIf3CmtsCmUsStatusSignalNoise, oid: 1.3.6.1.4.1.4491.2.1.20.1.4.1.4, <<: *upstream}
      - {name: docsIf3CmtsCmUsStatusUncorrectables, oid: 1.3.6.1.4.1.4491.2.1.20.1.4.1.9, <<: *upstream, type: counter}

  dsl_states:
    <<: *often
    walk: [1.3.6.1.2.1.2.2.1.8, *ifName]
    metrics:
      - name: ifOperStatus
        oid: 1.3.6.1.2.1.2.2.1.8
        <<: &interface {type: gauge, indexes: [{labelname: ifIndex, type: gauge}], lookups: *port}

  # A device has the older MIB, the newer one, or both.
  dsl_levels:
    <<: *seldom
    walk: [1.3.6.1.2.1.10.94.1.1.2.1.4, 1.3.6.1.2.1.10.94.1.1.3.1.4, 1.3.6.1.2.1.10.251.1.1.2.1.2, 1.3.6.1.2.1.10.251.1.1.2.1.4, *ifName]
    metrics:
      - {name: adslAtucCurrSnrMgn, oid: 1.3.6.1.2.1.10.94.1.1.2.1.4, <<: *interface}
      - {name: adslAturCurrSnrMgn, oid: 1.3.6.1.2.1.10.94.1.1.3.1.4, <<: *interface}
      - name: xdsl2LineBandStatusLnAtten
        oid: 1.3.6.1.2.1.10.251.1.1.2.1.2
        <<: &band {type: gauge, indexes: [{labelname: ifIndex, type: gauge}, {labelname: xdsl2LineBand, type: gauge}], lookups: *port}
      - {name: xdsl2LineBandStatusSnrMargin, oid: 1.3.6.1.2.1.10.251.1.1.2.1.4, <<: *band}
