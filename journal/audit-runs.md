# Runs of the audit

## In simulated time

All are of `audit simulate`, on five cores of a crowded machine. Each but the last has `--with regions,sites,edits,mergers`.

| arguments | build | finished | broke a rule |
| --- | --- | --- | --- |
| `--seed 4100001 --hours 20` | Before [the fixes for elections](elections-and-outages.md) | 3 seeds. It was stopped for the next build. | None |
| `--seed 4101001 --hours 20` | With them | 9 seeds, and stopped likewise | None |
| `--seed 4102001 --hours 20` | With the [tighter excuses](audit-second-reading.md) too | 40 seeds, 22.1 hours, 1,972 faults | Six seeds |
| `--seed 4103001 --hours 2 --each 6m --acts restore,region,chase,majority --work incidents --with regions,edits` | With the corrections below | 20 seeds, 4.1 hours, 201 faults, 29 restores | None |

The long run took 172 minutes of processor time. It lost none of its 359,005 clear faults, or of the 4,534 weak ones that were owed. The mean FDP was 0.25%.

| seed | rule | what had happened |
| --- | --- | --- |
| 4102016 | `in-order`, `chain`, `not-deferred` | A committee's three mergers had failed, which lets a window be missed. It sent no report in that window, so the checker did not know its owners. |
| 4102022, 4102024, 4102037 | `addressed` | All 21 mergers had been down for over 20 s, so collectors had no link. The checker took that for a time in which nothing fails. |
| 4102029 | `not-hidden` | Two lists said that they were incomplete, with a voter down and half of a committee silent. The checker had not counted the dark seats that missed a move. |
| 4102033 | `reached` | A line took 21 minutes to reach its new region. It waited for a step that was under way, and the next left it out because it had just become faulty. |

We put all six down to the checker, and [loosened it](audit-second-reading.md#loosened-since) for each cause. Their records then passed. No run of 20 hours on further seeds has been made with that checker.

The runs below were in real time. They were made before windows had sets and late lists, under the rules of that time.

## On one machine

`all --seed 277767 --from` the release 9e89247 broke no rule at commit 33e5303, on a shared virtual machine of 32 cores, and caught the ten mutants.
Another run was [on separate machines](#on-separate-machines). The journal has the runs that failed, and what was fixed, for
[the ordinary clusters](audit.md) and [the scenarios](audit-scenarios.md).

| | the ordinary clusters | the twelve scenarios |
| --- | --- | --- |
| Faults | 1,698 | 1,654 |
| ... aimed at the leader between a close and its commit | 597 | 570 |
| Windows | 8,835 | 9,025 |
| ... that had a majority for all of their 15 s, none deferred | 3,838 | 3,713 |
| ... deferred | 319 | 1,039 |
| Clear faults, all found | 90,239 | 90,784 |
| Mean FDP | 0.27% | 0.10 to 0.38% |

A fault is one row of the list: a power loss of five aggregators counts once, and a rolling restart five times. An operator's step, such as an upgrade, has a row too.

A seed does not fix the faults' timing, so a pass does not rule out a rare failure. These can break a rule:

- The [guarantees](../docs/guarantees.md#the-promises) allow two things that the rules do not. Reports whose holders are all down or cut off at the cutoff break `not-hidden`,
  and several leader failures in a window's last 4 s break `not-deferred`.
- `not-blinded` also asks for more than is promised. If one aggregator alone holds a verdict that a line needs, and it stops, fails its calls or is silent for 2 s, the line is named blind.
- [Too few cores](audit-starvation.md). Six clusters on three busy cores stall, defer windows and lose clear faults, whose lines they name blind. None of 7,164 `published` labels was false in such runs.
- `upgrade` from c10db51, the release before, can break `recovers`: the cluster [waits for the upgrade to be finished](../docs/recovery.md#when-too-few-voters-are-left) if all five stop.

## On separate machines

One run of 19 minutes, on commit 33e5303, broke no rule. Five aggregators and two recorders each had a 2-core virtual machine, with round trips of 30 ms and 0.1% of packets lost.
There were 84 collectors in committees of 21, 4,200 lines and windows of 1 s. A tenth of each committee lied, and in one committee 10 of 21.

| `record --seed 629459 --parts 2 --json --revise --operate --keep-up`, then `check --slack 2s` | |
| --- | --- |
| Rows in the list of faults | 42 |
| Windows | 1,110 |
| ... that had a majority for all of their 15 s, none deferred | 878 |
| ... deferred | 34 |
| From close to the first read, in those 878 | median 193 ms, longest 11.6 s |
| From close to commit, in the seven whose leader was killed or paused 12 ms after the close | 0.15 to 0.64 s, but 6.8 s in one, 7 s after the collectors first connected |
| Clear faults, all found | 40,127 |
| Mean FDP | 0.14% |
| Operators' changes | 2,077 |

| kind | faults |
| --- | --- |
| Power loss, which drops unsynced writes | Six times of one aggregator, and twice each of three and of all five. After the second loss of all, one came back on an empty disk and one on an old one. Three more came back that way singly. |
| Partitions of 23 to 28 s | Two from three, twice, once with a power loss among the three; three sides with no majority; one from everything, collectors included; one that is not heard; two that do not hear the other three |
| Processes | Six kills of the leader and a pause of 7 s, a rolling restart, and seven pauses of two aggregators for 18 s |
| Others | Twice each: one or two disks held to 20 operations a second, a clock an hour wrong, and an inventory change |

`quorvet verify` passed on all five, and `status` named both wrong clocks. The run had no corrupt or full disk, change of members, restore or upgrade.
The machines' traffic went through tunnels, and their processors may differ in speed, so the times are only a guide. They include the script's late reports and dark committees.
