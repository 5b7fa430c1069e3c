# The last audit

This was a check of the [guarantees](../docs/guarantees.md) on real processes, shortly before the release. Its recorder and checker share no code with the product or with `audit/`.
It found one bug, by reading.

## Real processes

Nine voters and six mergers stood on three sites, each in its own network namespace. There were 960 lines in three regions, 2 s windows, and a real Alertmanager.
All 21 collectors had joined with tokens. One committee of 7 probed, and two were fed. They had two, three and one liars, which flooded, hid, withheld, and told owners different things.
Lines and ports failed throughout, amid edits, new addresses, silences and notes.

Leaders, mergers, sites and collectors were killed, paused and cut off. Voters and collectors came back on old and empty disks.
Each run had one majority outage of 40 s, and one restore. The machine's 32 cores had a load of 45 to 150.

| | in six runs, of 1,384 windows |
| --- | --- |
| Answers that differed, or came out of order | None of 143,653 |
| Mean FDP | 0.6% to 1.6% |
| Clear faults lost | None of 17,431 |
| Windows in which a faulty line read healthy, after 6 s if fed or 30 s if probed | None |
| Windows deferred away from the outage, or published and read late | None |
| Confirmed writes lost, apart from those between the backup and the restore | None of 3,674 |
| Dead ports that never paged, or pages for a healthy node | None |
| Pages and tickets that ended | 446 of 448 |

The other two belonged to an incident that had come back. It was still `recovering` when its run ended, [as it should be](../docs/incidents.md#states).
The false alerts that were looked at, in three runs, were all of probed lines within 8 s of their repair.

The checker was wrong three times, each time about something that the manual states. It wanted that incident resolved. It wanted a missed window's list to end while liars withheld its reports.
And it kept in the chain a list that had been open at the backup. After these corrections it still caught each of eight tampered records.

The runs had no weak faults, wrong clocks, power cuts or limited modems.

## Upgrades

Each of 0.2.0, 0.3.0 and 0.4.0 ran a cluster with about 40 standing faults, in a level, a counter, a link, a delay and an unknown metric. The later two had a dead probed line too.
There were open incidents, an acknowledgement, a note and two silences.

By the changelog's steps, every fault alerted in every window, and nothing else did, also while the collectors were still old. Old windows kept their bytes, and incidents, silences and events were unchanged.
The old backup and baselines then opened too. After the repairs, every page and ticket ended.

That restore rang the acknowledged incident's page once more, for 20 s. Some healthy lines were briefly blind on the old copies of their baselines, which also paged with these 1 s windows.

## Old bugs

Of 143 scripts that each show an old bug, 135 passed. The two that move clocks did move them.

| the others | why |
| --- | --- |
| Two show their bug | They are documented limits: a label can come late, and restarts can stop a cluster that lacks a voter. |
| One wants a ticket to end when its incident turns critical | A ticket now lasts until the repair. A copy that waits for that passes. |
| One waits for a new line to be announced in advance | That is now an edit. A copy that makes an edit passes. |
| Three give no result | They did not fit 0.4.0 either. |
| One had half of its 2,000 dead lines blind in some windows | A prober discounts its losses of the 2 s before a stall. Pausing the collectors every 3 s gave the same, and every 11 s did not. Alone, the script passes. No dead line read healthy. |

## A second reading

[Keeping elections from looking like outages](elections-and-outages.md) brought one bug. No list waited after the removal of one or two mergers, since another owner tells the collectors.
That is untrue if the other mergers are dead. Such a removal can also make a voter an owner, so that the committee no longer looks orphaned.
With nine voters, 19 dead mergers and one removal, six windows lost all their clear faults. It showed only with one or two committees, since any that is still orphaned keeps the list open.

Mergers that were silent at a removal now count along with those that left. `TestRemovingTwoOfManyDeadMergersLosesNoFault` failed before that.
Waiting after every removal would have done too, but defers lists beside a dead committee for no need.

`TestLimitAfterARestoreListsWaitForACommitteeThatHasYetToComeBack` shows a true limit. Its two cases give the voters the same input, and waiting is the answer that loses no fault.
A cluster that never had mergers pays for it too, since a backup cannot say what was added after it.

Each [rule of the audit that was loosened](audit-second-reading.md#loosened-since) matches a case that the guarantees state.

## The closing runs

These were of the final code, but for [one fix to the collector's test](spikes-after-a-repair.md). They shared one machine of 32 cores.

| run | result |
| --- | --- |
| The record check above, on a new seed | No promise broke. The mean FDP was 1.3%, with 3,011 clear faults and 753 confirmed writes. |
| The full size for 205 windows, with liars, edits and 41 kills of the leader | None was deferred, and all 260,429 clear faults were found. The mean FDP was 0.18%, 1,025 copies agreed, and the p99 was 0.56 s. `demo` counted 161 elections. |
| `audit simulate --seed 4104001 --hours 20 --with regions,sites,edits,mergers` | 39 seeds broke no rule in 21.5 hours, with 318,595 clear faults. The fortieth did not finish. |
| The README's two commands in a fresh clone, on two cores with an empty build cache | Both passed, in 161 s and 1,086 s. |

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin \
      --attack mixed --kill leader --kill-every 5 --address-changes 25 --regions 25 --windows 205 --seed 90533

Seed 4104039 has 30 aggregators. It reached the audit's limit of 15 minutes of real time in the middle of a planned outage of 16 simulated minutes, which breaks `process-lives`. Its simulated clock was still advancing.
