# What a tester found in the rule for replaced states

These came from [that rule](../one-rule-for-replaced-states.md), or from [a fix beside it](no-room-reads-healthy.md). Each case passes now.

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| `v3f-rename-of-many-ports-stalls-collectors` | A rename on ten lines of 48 ports took 0.8 cores for good, and now 0.03. | Each pair of states sorted all ports' spells, in each window and at each takeover. | A line's ports share one finding, and a replaced state that is up is left alone. |
| `v3f-upgrade-revives-replaced-states` | Repaired lines alerted after the upgrade. | A start that was not saved was guessed, which made an overlap. | That time counts as forgotten. A state that is sent again begins anew. |
| `v3f-undone-rename-with-device-stamps-alerts` | A repaired line alerted for good. | A device's stamp was taken for when its series began. | An undone rename does not ask in whose turn a word is dated. |
| `v3f-one-overlapping-poll-keeps-repaired-line` | So did one whose rename shared a poll. | Any contact was an overlap. | One shared poll is not. Somebody else checked that change to `TestAStateIsReplacedOnlyWithProof`. |
| `v3f-rename-blinds-line-of-65-ports` | A healthy line was blind until it was accepted. | Its new states found no room beside the old. | One that only repeats its port's "up" leaves no lasting mark. |

That test guards the third and fourth. `TestTheWorkOfARenameGrowsNoFasterThanALinesPorts` guards the first, `TestAnUpgradeRevivesNoReplacedState` the second, and `TestARenameLeavesALineOfManyPortsHealthy` the last. Each of these fails on 8e18a79d. There a rename of 48 ports took 639,000 allocations, and now 9,300. The upgrade's test covers a collector's baselines, and not a relay's own files.
Of the tester's 400 random lines behind a relay, 2 to 4 with a dead link read healthy on b84e5594, and none now. After an upgrade from that build, one repaired line was blind.

## Seed 1 of the routes

It failed in 4 runs of 10, and in 1 of 4 on b84e5594. A relay came back half a second before a close, and a dead line read healthy for that window. The poller sent its backlog at the very instant of that close.
A member that has been behind now calls its relay's lines healthy only one ping after its return, which is at most 2 s. `TestALineIsNotHealthyJustAfterItsRelayHasReturned` guards that.

## Still open

`v3f-sharded-prometheus-still-falls-behind`: with syncs of 3 s on a collector, Prometheus's shards share connections, and each one's idle time forgives the lag.
