# Four faults of series under state labels, `device` and renumbered sessions

Found by the tester of the series, on real processes. The first three were regressions.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `ifOperStatus{ifOperStatus=up} 1` gave way to `{ifOperStatus=down} 2`. Short outages never alerted, and an unused port could alert for good. | The first two such samples were ignored, in case they were of a set of states. Any interface's could then take over. | A set has only 0 and 1. The state's label makes no other series, like a poll's result. | Undone: `TestKnownIssueAShortOutageUnderAStateLabelIsMissed` |
| Under node_exporter's `device`, a new interface took the place of one that had gone. A dead line read as healthy, and a healthy one alerted. | That label was not known to name an interface. | It is, in `node_network_*`. Elsewhere it may be the modem. | `TestOneOfAHostsDevicesNeverTakesOverFromAnother` |
| Beside eth0, ppp0 came back as ppp1. Its fault read as healthy or blind. | Only a line's sole interface could be renamed. | A session's number is no part of its name. | Undone: `TestKnownIssueASessionThatIsRenamedBesideAnotherInterfaceLosesItsFault` |
| A set with `LOWER_LAYER_DOWN` or `no-carrier` alerted for good after a repair. | Only the IF-MIB's spelling was known. | Case and separators do not count, and any state that ends in `down` is one. | `TestASetOfStatesMayBeSpeltInOtherWays` |

**Two were undone,** since the tester of these fixes showed worse faults.

- With the state's label as a result, a healthy set of states from two pollers alerted after a gap. A count by state was taken for one series, and an unused port hid an outage.
- With sessions unnumbered, two that reconnected swapped baselines and alerted, and a backup's session ended the main one's fault.

`device` was also taken for an interface under any metric, so a modem's swap lost a fault. It now counts only as a part.
