# Dead links that were still taken for replaced

These are the leads that [the testers of that rule](the-rule-for-replaced-states-tested.md) left. To trace them, their fuzzers' stories were played straight into the test, in simulated time.

| how it showed | cause | fix |
| --- | --- | --- |
| `w3f-crash-hides-dead-second-link`: a wrong finding lasted one window, and the line stayed healthy. | A device's stamp gave the dead link's states under two jobs the same last word. When the finding fell, the older was reviewed first and came back, and then passed for a possible heir of the newer. It had given that one its fault, and had forgotten that its link ever worked, so it read as an unused port. | A state's proven forerunner is no heir. A state that comes back after giving away its fault has worked. |
| With slow polls, such a line also read healthy until its next poll. | The state had lost its verdict but counted as current, or was retired again as one that had stopped while well. | It blinds its line until it is tested. |
| After a crash, a link that died beside its backup read healthy. This was known from reading. | The changes of state are logged, but the polls since the last save are lost. So the two links' counters never seemed to overlap. | If a link died in that time, and polls under other labels are there at the restart, the polls until the save count as forgotten. |
| `fuzz2.py --relay` with `SEED=74`: the dead line L327 read healthy. | One shared poll passes for a rolling rename. With slow polls, that is all that a backup shares with a link that dies soon after its start. | It proves nothing if the old state spoke between the new labels' first poll and the old ones' next. |
| A new member behind a relay was blind where the old ones alerted. | It guessed that a state that it had read back might be replaced, though the relay had told it of both links' polls. | It does not, if both their polls and their words have overlapped. |
| The rule's own random test failed on 3 of 12 unused seeds: a dead link read healthy once a rename was undone. | A state that is sent again forgot its earlier words. A backup's first word was all that showed two links. | Those words stay while another link's last word came after them, and before their heir's first. |
| `core5-backup-link-hides-dead-one`, by a tester: a second device dialled its own `ppp0`, and the first one's read healthy. | A port's own polls decided, though another port had both devices at once. | Any one port that has had both values at once contradicts them. |

`TestAWithdrawnFindingGivesADeadLinkItsVerdictBack` is seeded, and guards the first two. The others have `TestACrashHidesNoLinkThatDiedBesideItsBackup`, `TestALinkThatDiesWithinAPollOfItsBackupsStartIsNotHealthy`, `TestANewMemberAlertsForALinkThatDiedBesideItsBackup`, `TestARenameThatIsUndoneHidesNoDeadLink` and `TestABackupDevicesPortHidesNoDeadOneOfTheSameName`. Each fails on 4e807e19.

## Results

Of 1,788 stories that are fed directly, 593 have two links, of which one dies. These read healthy at the end, with windows of 0.5 s unless it says otherwise:

| | 4e807e19 | now |
| --- | --- | --- |
| With no upset | 7 | 0 |
| With a wrong finding put in for one window | 12 | 0 |
| With a crash that loses 30 windows, at three times | 46, 56, 44 | 7, 13, 9 |
| The first of those, with windows of 10 s | 24 | 3 |

No repaired line got worse. In the last row two dead lines went from alerting to blind, and six the other way.
On real processes, two seeds of the fuzzers had one dead line each that read healthy, and now none. The rule's random test passed seeds 2 to 53 before the last fix.

## What it costs

No format changed. A line is now blind until it is accepted in two more cases, whose samples are those of a failover:

- Its modem died since the last save, and a new one is there when the crashed collector returns.
- Its state changed in the one poll in which its job was renamed, and is sent under the new name only later, with another stamp.

A rename that shares two polls on one port now proves nothing for the line's other ports either.

These are milliseconds, in three alternate runs on a machine that ran nothing else. They lack the last two fixes.

| benchmark | before | after |
| --- | --- | --- |
| `TwoLinks` | 138, 135, 145 | 124, 128, 128 |
| `Window` | 4.9, 4.3, 4.8 | 5.3, 4.6, 4.5 |
| A relay's `Take` | 1.14, 0.88, 0.99 | 0.95, 0.84, 0.88 |

## What a tester found in these fixes

Both come from the fixes above, which stay, since what they ended were hidden outages.

| case | cause | now |
| --- | --- | --- |
| `x2-crash-revives-swapped-modem` | A swap in the lost time has a backup's samples, and its line can alert for good. | A known issue |
| The same with `--later` | A line's slowest metric decided how soon after the restart new polls had to begin. | Each metric goes by its own interval. `TestASlowMetricDoesNotMakeALaterModemPassForABackup` guards that. |
| `x2-heartbeat-rename-outlasts-repair` | The evidence has the times of words, but not their values, so a repeat passes for a link's death. | A known issue |

`x2-restart-after-swap-blinds` shows on 4e807e19 too. After a clean restart, lines whose modems had just been swapped wait for their counters to be calm, and were still blind when the case ended. It was not traced, and has no test.

## What was tried

To forget the lost polls at every crash would blind each modem that is replaced later, and each rename that was under way. A first form also took the first word of a job's former name for a death, and left 26 repaired lines alerting.
To log the polls' labels beside the changes of state would be exact, and would also end the two known issues of crashes. It needs a new kind of row, so it was left.

`w3f-rename-undone-after-upgrade-alerts` stays a known issue. 0.7.0 remembered only the last change of labels, and took back a finding once the job had moved on again. So after two renames nothing that it saved shows that the first name had its turn, and a state under that name has the samples of a backup's.
A turn could be made up from the one former name that it saved. That would mend only the case with a pod's label, and would overlap the true polls if a relay told them again. It was not built.

## Why the fuzzers' changes of collectors never ended

It was both the rig and the product.

- Fed directly, the rig never sends a new collector the states. The change rightly waits, and the log says for which metric.
- With polls of 2.5 s each seat takes 22 of them. Three seats need about 200 s, which was the rig's limit.
- Behind a relay, a newcomer never tests a state that may have been replaced, and so seems to lack that series. A change waits if that is so on over a tenth of the lines. With `fuzz.py` and `SEED=74` it was 77 of 400, and the last fix above leaves 52. So that change still waits, which is a known issue.
