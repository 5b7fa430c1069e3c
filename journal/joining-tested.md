# Joining and the fleet, tested from outside

These were real processes on loopback, with windows of 1 s and up to 19 collectors, with and without mergers. Dates were moved by a build whose `time.Now` adds days.

## What held

| run | result |
| --- | --- |
| Six machines use one token. Four do as the leader is killed, four times | One joined each time. |
| SIGKILL at a rename, sync or unlink: 10 times in a join, and 5 in a renewal | Each came back. |
| A new token, a restore of an older backup, and one with no `renewed.json` | Old keys and used tokens were refused, and an open JSON connection ended. In the last case that took the collector's return. |
| 45 days off, and a collector's clock 10 days behind or 400 ahead | It came back or joined, unless revoked. At 400 days behind, the error gives both dates. |
| Revoke, replace, enrol, remove, and added, removed and renewed aggregators and mergers | The standing faults alerted in every window. |
| Clusters of 0.2.0, 0.3.0 and 0.4.0, upgraded | They took joins, and old collectors kept reporting. |
| Certificates signed by an aggregator's key, for another aggregator and for a collector that never joined | Aggregators refused both. So did curl, and every release's reader and collector, for the first. |

## What did not

| finding | now |
| --- | --- |
| With `healthy: [5]` removed from the config, a faulty state read healthy, and then alerted at its repair. A state has no baseline, so it learnt its fault. Probes and losses lost their alerts too. | A failing series takes the value that was expected of it as its baseline. |
| Giving a code's words numbers made every line alert. | Baselines get the new numbers. The reverse, across a restart with a changed `--config`, is not covered, since the old config is not saved. |
| After a change of `labels`, four repaired lines of four stayed blind. Their anchors had the old names. | A series answers to its last name too, until a restart. |
| Two of four collectors that renewed as they started were listed as `expiring`. | The list goes by the newest certificate. |
| `--join-only` passed a replaced key, left a JSON reporter shut out after a restore, and trusted a removed aggregator. | It always asks, and reads `distrust.json`. |

Wrong guess: that a recoded series could learn afresh. It was then held against an anchor with the old code.

Two limits in [the fleet's page](../docs/fleet.md) are now known issues, since the collector once had what it would need. The loss of every pin stays a limit: the cluster then has just what it would have if the collector had never joined. That is `TestLimitWithEveryPinLostAReplacedKeyWorksUntilItsCollectorIsBack`.

## A second reading

| of | verdict |
| --- | --- |
| `TestAPutOfAWholeExportGoesThroughWhileAddressesChange` | Stricter than the known issue that it replaces. The client and the API have tests of the header. |
| `TestAnHeirLosesNoFaintFaultThatItsOldCollectorKeeps` | Looser: it allowed ten passes where 0.4.0's allowed none. It now allows none at 15 dB, and `TestAnHeirNeverPassesABlamedFaultThatIsWithinItsAnchorsNoise` has the old numbers. With no blame, that line is passed after 33 windows. |
| `TestLimitAnUndeclaredMetricThatASuccessorMeasuresLowerIsBlind` | A longer path and a fault give the same samples, and blind is the safer answer. |
