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

## A second tester

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| `w3f-shifted-ifindex-blinds-line` | After a shift of all ports' `ifIndex`, a dead link was only blind, and so was a repaired one. | All ports' polls were pooled, so one port's new index overlapped another's old one. | A port's own polls decide, where they have had both values. |
| `w3f-per-port-label-stalls-relay` | A new description on each of 40 ports of ten lines took 0.34 cores of the relay, and blinded all its lines. Now it takes 0.05. | Each port sorted all ports' spells. | The same |
| `w3f-upgrade-behind-relay-still-alerts` | Repaired lines alerted or went blind in the upgrade. | The relay gave the old polls again, but that time still counted as forgotten. Those under the present labels were not noted, so two turns of another label were joined. | They are noted, and old polls that reach up to the upgrade fill the gap. |
| `w3f-crash-hides-dead-second-link` | After a crash, a dead link read healthy for good. | The first step between polls after a load is as long as the outage. An overlap of 3.5 s passed for one poll of that length. | That step does not count, and the shorter of two spells' steps does. |

`TestAPortsOwnPollsShowThatItsStateIsReplaced`, `TestOldPollsFromBeforeAnUpgradeProveARenameOnceTheyLeaveNoGap` and `TestAPauseDoesNotMakeAnOverlapPassForOnePoll` guard them. No format changed, and the window's path was not timed again.
Of the tester's 400 random lines with several ports, 13 repaired ones were not healthy before, and none after. In an upgrade from 0.7.0 behind a relay it was up to 19, and none. No dead link read healthy on the new builds. The upgrade was not run again with Kafka.

Three things were left, of which [the last two have since been fixed](dead-links-taken-for-replaced.md):

- `w3f-rename-undone-after-upgrade-alerts` is a known issue, and 0.7.0 does not have it. With no old polls, a state that spoke before the upgrade and speaks again as the polls come to it looks just like a backup's. To call it a successor would hide a dead link.
- In the crash's case the wrong finding lasted one window, but the line stayed healthy after it had fallen. Why was not traced.
- By reading, a crash loses the polls since the last save, and does not mark them as forgotten. With a direct feed, an overlap that lies wholly in that time is missed.

## Seed 1 of the routes

It failed in 4 runs of 10, and in 1 of 4 on b84e5594. A relay came back half a second before a close, and a dead line read healthy for that window. The poller sent its backlog at the very instant of that close.
A member that has been behind now calls its relay's lines healthy only one ping after its return, which is at most 2 s. `TestALineIsNotHealthyJustAfterItsRelayHasReturned` guards that.

## Still open

`v3f-sharded-prometheus-still-falls-behind`: with syncs of 3 s on a collector, Prometheus's shards share connections, and each one's idle time forgives the lag.
