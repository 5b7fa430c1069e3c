# Trying to break the fixes to recovery and access

Someone who wrote none of them tried these on the real programs. They found [a backup that hung](bugs/backup-to-a-pipe-hangs.md), and traced [a wrong audit rule](bugs/audit-expects-restore-to-drop-alerts.md). Both are fixed.

## What held

| tried | result |
| --- | --- |
| A backup that 0.5.0 made with its clock 60 days back, restored, so that epochs passed 2^32. Three voters, two mergers and nine collectors, six of them of 0.5.0. | New lines and their faults were found, through a second restore and a kill of all voters and collectors. An evacuation blinded as many faulty lines as it warned of. Both releases' commands and the console showed the numbers whole. |
| One corrupt block of anchors or incidents on a sole voter, at 14 places, then a backup and a restore. | Every fault was in a live incident, every read answered, and `verify` passed. |
| A cluster that 0.5.0 had restored, killed and upgraded. | Its events were the same, and `verify` passed. |
| Join tokens around a restore. | Used and unused older ones were refused, and later ones worked. |
| `replace-aggregator` with a voter's address, interrupted, and repeated. | It was refused, resumed, and harmless. |
| The eight cases behind the fixes. | Seven pass. One can no longer set up its corrupt block. |

By reading, no logged command changed its meaning. `Restore` does more under its old kind, but is applied to the store and never logged. The old `Resume` keeps its kind and its numbers, and counters skip only after the new one.

## What an upgrade needs

- An operator's token ends if its name was ever revoked in another role. That takes a wrong role in an API call, or a name that was used again after its file was lost. It can end every operator's token. We kept it, since sparing those tokens would also spare a person who was meant to go. `admin token` with a new name got back in, with only `private/`.
- 0.5.0's `backup` refuses an upgraded cluster's format. So the machine that takes backups needs the new program at once.

## Changed tests

| test | verdict |
| --- | --- |
| The model in `spells/story_test.go`, and `TestARestoredIncidentStaysConfirmedAsItsLinesMend` | They asserted the bugs, and are still exact. |
| `checkReport` of the fixtures | It compares the same totals for each line. |
| `statetest`, and `TestASessionComesAfterAGivenTokenAndBeforeTheFolders` | Stricter. |
| Three API tests that now have a second caller, and those that follow a new name or number | As strict. |
| Two restarts with one voter down | The same check, now a known issue. |
| `TestRecordAFixture` | It only records. It now evacuates another committee, so the new fixture has no evacuated fault. |
| The limits on a made-up code, a copied key, lost pins and callers without a pass | Their proofs hold. |

## Not tried

Single sign-on, pages after a restore at a real Alertmanager, and probing collectors with large epochs.
A sole voter with a corrupt block in one other table, probably that of its epochs, did not serve within 4 s. That was not followed up.
