# Auditing late alerts and real collectors on separate machines

The last [audit on separate machines](audit-runs.md) had scripted collectors only, and came before sets, late alerts and probes.
This one was made without having written the product. It found one bug, one weak default, and three faults in the audit itself.

## The set-up

Twelve virtual machines, with round trips of 30 ms and 0.1% loss: five aggregators of 2 cores, a recorder, five collectors' hosts of 1 core,
and one that answers for 250 addresses. Their traffic goes through tunnels, so the times are only a guide.
Four clusters share them, so that each failure of a machine strikes all four. Three page a real Alertmanager 0.25.

| cluster | window | lines | collectors | `audit record --keep-up` with |
| --- | --- | --- | --- | --- |
| Storms | 1 s | 4,200 | 84 scripted, 21 a line | `--json --revise --operate` |
| Carrier | 2 s | 4,200 | The same | `--carrier --revise --operate --adjust` |
| ICMP | 10 s | 240 | 27 real and 3 liars, 5 a line | `--probed --parts 30 --part 0,5,6 --liars 0.5` |
| TCP | 2 s | 240 | The same | The same |

One committee of each has as many liars as the promises allow. A line dies when its address is taken off the target:
single lines, ports of 20, two lines for the whole run, and once two thirds of all. Four lines never answer.

Every run has power cuts of one, three and all five aggregators, a wiped disk, partitions (one of them one-way), disks held to 20 operations a second,
leaders killed and frozen just after a close, and two changes of inventory. The first also cuts the power of one collectors' host.
The later ones cut that of all five, and cut one off from the targets. Records were checked with `--slack 1s`.

## The first two runs

| | run 1, at 08edb6b | run 2, at f26f9a3 |
| --- | --- | --- |
| Windows; deferred | 1,189; 65 | 874; 16 |
| Clear faults owed, by line and window | 33,710 | 30,294 |
| Late alerts | 3,664 | 1,178 |
| Mean FDP: storms, carrier, ICMP, TCP | 0.15%, 0.19%, 0%, 1.6% | 0.14%, 0.15%, 0%, 0.29% |

No answer changed or was lost, and no scripted clear fault was hidden. These rules broke:

| run | rule | cause | what was done |
| --- | --- | --- | --- |
| 2 | `not-hidden`, 7 ICMP windows | All collectors lost power before their first save, at 30 windows. They forgot that dead lines had ever answered, so those turned blind until their repair. | **Fixed:** the first saves come after 2, 6, 14 and 30 windows. |
| 2 | `not-hidden`, 1 TCP window | After that power cut, a dead line read as healthy while its lost probes were counted again. | Left. It takes a crash of most of a committee, and lasts as long as finding a new fault, about 6 s. |
| 2 | `not-hidden`, 1 late list | It said incomplete though nothing failed. Three liars had reported within 0.11 s of the cutoff, so probably one was known of and not merged. | Left. It errs on the safe side. |
| 2 | `not-blinded`, 1 window | A committee was undecided, though 20 of its 21 reports were sent promptly. Its faults became late alerts. | Left. The cause was not found. |
| 2 | `not-framed`, 2 collectors | They were cut off from the targets, but not from one aggregator, and were named for flooding. | Nothing. They did report faults that no other saw, as [the manual](../docs/incidents.md#suspects) warns. |
| 1 | `not-blinded`, 35 windows | The audit's JSON reporters sent a new report behind the repeats of old ones, and recorded it as prompt. The checker also ended active faults too soon. | Fixed in the audit. The storms' median latency fell from 338 to 209 ms. |
| 2 | `not-blinded`, 4 windows | The checker took liars' floods for prompt reports. Floods in JSON are read after the set. | Fixed in the checker. The design owes promptness only to honest reports. |
| 1 | `not-held`, 1 window | The record's first window waited for the one before, which nobody had reported. | Fixed in the checker. |

Run 1's recorder did not yet note which lines were paged, so `paged` could not be checked for its real collectors.

**False alerts by TCP.** In run 1, single honest collectors gave p-values down to 4e-10 on nine healthy lines, and with two liars of five that made 47 false alerts.
It began 12 s after a change of inventory. The likely cause, not proven, is that a line is probed at a fixed moment of each second, and so learns
the delay of whatever else the busy machines do then. The change moved those moments. The default tolerance of `probe_duration_seconds` has since been widened from 10% to 50% or 10 ms.

**A wrong guess.** `QuorvetCannotPublish` once fired for four minutes after the last outage, which looked like a lost resolve.
It was the leader's incident, which had come back, and so stayed recovering for longer.
