# Four faults of series under state labels, `device` and renumbered sessions

Found by the tester of the series, on real processes. The first three were regressions.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `ifOperStatus{ifOperStatus=up} 1` gave way to `{ifOperStatus=down} 2`. Short outages never alerted, and an unused port could alert for good. | The first two such samples were ignored, in case they were of a set of states. Any interface's could then take over. | A set has only 0 and 1. The state's label makes no other series, like a poll's result. | `TestALinkWhoseStateIsAlsoALabelAlertsInShortOutages` |
| Under node_exporter's `device`, a new interface took the place of one that had gone. A dead line read as healthy, and a healthy one alerted. | That label was not known to name an interface. | It is, in `node_network_*`. Elsewhere it may be the modem. | `TestOneOfAHostsDevicesNeverTakesOverFromAnother` |
| Beside eth0, ppp0 came back as ppp1. Its fault read as healthy or blind. | Only a line's sole interface could be renamed. | A session's number is no part of its name. | `TestASessionMayBeNumberedAnewBesideAnotherInterface` |
| A set with `LOWER_LAYER_DOWN` or `no-carrier` alerted for good after a repair. | Only the IF-MIB's spelling was known. | Case and separators do not count, and any state that ends in `down` is one. | `TestASetOfStatesMayBeSpeltInOtherWays` |

**On the way.** Letting the series for `down` take over like a standby was too slow, since that happens only as a window closes.

**Cost.** A line's new session takes the baselines of one that has gone, even if it carries other traffic.

**Still open.** If `down` comes with a value of 0, its first sample is also what a set gives when its other series is lost. Alerting on it would be a clear fault for a lost sample.
So an outage of one poll is missed: `TestKnownIssueOnePollOfZeroUnderAStateLabelIsIgnored`.
