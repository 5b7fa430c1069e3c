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

## The repeat

It ran run 2's plan at c1feee8. One later change, f70defe in the collector's test, was not audited. **It was not clean.**

| | storms | carrier | ICMP | TCP |
| --- | --- | --- | --- | --- |
| Windows; deferred | 376; 10 | 208; 5 | 42; 1 | 208; 5 |
| Clear faults owed; late alerts | 11,769; 3,005 | 9,216; 279 | 695; 37 | 3,236; 0 |
| Mean FDP | 0.11% | 0.13% | 1.5% | 0% |
| From a line's death until Alertmanager had it: median, longest of 7 | | | 14 s, 18 s | 8.8 s, 9.6 s |
| Windows that broke a rule | 2 | 0 | 5 | 1 |

Promises 1 to 4 and 7 held, no scripted clear fault was hidden, and `verify` passed on all four. The eight windows:

- **Two read a dead line as healthy,** one in each real cluster, at the first close after all collectors restarted. That is run 2's finding again.
  Fixed afterwards: a series that has only failed since a gap gives no healthy verdict. `TestALineThatIsDeadAfterAGapIsNeverCalledHealthy` failed first, but no audit has run since.
  Partial loss is still found afresh. Doubting every active fault after a crash would cover it, but would blind repaired lines for up to 32 windows. That was not built.
- Four ICMP windows had a line needlessly blind, one of them a dead one. A few lines stayed blind to the end, after the collectors' power cut and the host that was cut off.
  The cause was not established. Dead lines otherwise alerted again after the power cut, which they had not in run 2.
- Two storm windows had a line blind despite prompt reports. Half of that fleet reports in JSON. The cause was not found.

The ICMP cluster's false alerts came in the window of that cut. An honest collector that had lost its targets, and two liars, made three of five.
The target's one core was saturated, and partitions took up to 21 s to take effect, so the first may have been brief.

On one machine:

| `go run ./audit` | commit | result |
| --- | --- | --- |
| `simulate --seed 88001 --hours 12` | 5cbdbfc | 13 hours and 698 faults broke no rule. |
| `simulate --seed 89001 --hours 30` | 28109ca | 32 hours and 1,986 faults. Seed 89037, with JSON reporters, broke `not-blinded` twice and `not-held` once (3.6 s). The cause was not found. |
| `chaos --seed 490604` | 28109ca | 8,885 windows and 1,845 faults broke no rule. |
| `mutants --seed 773019` | 28109ca | All 14 were caught. |
| `scenarios --seed 559385` | 28109ca | **All eleven failed.** After 3.5 minutes the audit's own process ran out of its 20,000 files, and a proxy stops for good when it cannot accept. Before that, `restore` broke `explained` once: the restore had lost that window's late list, which the rule does not allow for. |
| `scenarios NAME --duration 75s`, a process each | 28109ca | These passed: clients, collectors, late-epoch, members, rekey, restore. The rest have no passing run. |

## Two more rounds

These came after the fixes to the collectors' restarts, to the wait for dead sites, and to the detector. Thirteen machines, with 20 cores:
the recorder and the target now have 2 each. The target was 67% busy at the end of round 1. Each record lasts 510 s, and is checked with `--slack 1s` as before.

The plan keeps every fault of the repeat. A majority of the aggregators is down for 28 s. One collectors' host is cut off for 25 s, together with one aggregator.
New is a site that goes silent: 70% of the collectors are frozen for 35 s. That strikes both real clusters, and a fifth, **Site**.
It is like Carrier, without operators or changes of inventory, and has seven tenths of its collectors on another machine. There the freeze is listed as `none`, which excuses nothing.

### Round 1, at a31c15c

| | storms | carrier | site | ICMP | TCP |
| --- | --- | --- | --- | --- | --- |
| Windows; deferred | 466; 17 | 253; 6 | 253; 6 | 51; 1 | 253; 6 |
| Clear faults owed; late alerts | 17,004; 559 | 13,236; 60 | 13,043; 243 | 763; 0 | 3,544; 87 |
| Mean FDP | 0.15% | 0.11% | 0.09% | 1.7% | 1.1% |
| From a line's death until Alertmanager had it: median, longest of 6 | | | | 14 s, 16 s | 9.5 s, 10 s |
| Windows that broke `not-blinded` | 6 | 0 | 0 | 1 | 16 |

Promises 1 to 5 and 7 held, and `verify` passed on all five. No dead line read as healthy after the collectors' power cut, so that fix holds.
With the site silent, windows took 2.8 s for the first 12 to 20 s, and then 0.4 s. With all real collectors down, they took until the cutoff. The manual says both.

| finding | cause |
| --- | --- |
| **Collectors blamed their lines for their own outage.** With two liars of five, that made 38 false alerts by ICMP and 74 false late alerts by TCP. Two honest collectors were named for flooding, which breaks `not-framed`. | A collector took its network for working if any one of three aggregators answered. Six of the host's twelve reached the aggregator that was cut off with them. The repeat's false alerts had the same look. |
| 17 windows of real collectors had a healthy line blind. | The four lines that the checker names are in the committee with two liars. Those false alerts had just given them active faults, which are blind while they are disputed. That is the likely cause. |
| 6 storm windows had a line blind, with 12 to 17 prompt verdicts of 21. | Their sets took 149 to 353 ms, and must have lacked at least two prompt reports. The record does not show where those were delayed. Half of that fleet reports in JSON. |
| After the collectors' power cut, 53 of 236 ICMP lines and 29 TCP lines were blind, most for about two minutes. No rule covers that. | They had been repaired, but still had active faults, so they were rechecked. The manual said 60 polls. A trial of one collector took 80, since the saved losses must fade first, and the manual now says so. What restarted the count here is not known. |

### Round 2, at c95910a

The first finding was fixed in 1b4c134: a collector blames silent lines only while it reaches most aggregators' machines.
The plan and the seed were the same. Committees and outages are drawn afresh, and this time about 75% of the real collectors were frozen. **It was not clean.**

| | storms | carrier | site | ICMP | TCP |
| --- | --- | --- | --- | --- | --- |
| Windows; deferred | 466; 18 | 253; 11 | 253; 11 | 51; 2 | 253; 7 |
| Clear faults owed; late alerts | 17,530; 621 | 9,803; 78 | 9,606; 254 | 713; 5 | 3,488; 7 |
| Mean FDP | 0.10% | 0.17% | 0.17% | 0% | 0.69% |
| From a line's death until Alertmanager had it: median, longest of 7 | | | | 12 s, 18 s | 8.9 s, 9.8 s |
| Windows that broke `not-blinded` | 7 | 0 | 0 | 0 | 9 |

Promises 1 to 5 and 7 held, and `verify` passed on all five. All twelve collectors of the cut-off host said that their own network was down. None raised a false alert, or was named.

- The seven storm windows are like round 1's, with 12 to 14 prompt verdicts. The cause is still not known.
- The nine TCP windows name three lines that had been repaired before the collectors' power cut, and were probably still being rechecked.
  The slowest lines stayed blind for 205 s by TCP and 230 s by ICMP, which includes the 35 s freeze. The checker excuses 64 windows after an outage, and was left so.
- TCP had 15 false alerts on seven lines, all in the committee with two liars, where one honest outlier is enough. That is within the bound.

### Simulated clusters

| `go run ./audit simulate` | commit | hours | faults | windows | mean FDP | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 610001 --hours 20` | a31c15c | 21.9 | 1,338 | 7,868 | 0.24% | None |
| `--seed 620001 --hours 60` | 8acf26e | 64.8 | 3,910 | 23,312 | 0.23% | None |
| `--seed 630001 --hours 60` | c95910a | 65.5 | 4,051 | 23,591 | 0.23% | **`not-hidden` once, `not-held` once** |

Neither is fixed. In both, four of seven aggregators were lost at once: two voters, the leader among them, and both that do not vote.
Each came back in 3 of 3 runs of `simulate --seed N --hours 0.5`. The owners below are from `placement.Owners`, taking ids for indexes; the causes are not proven.

- **Seed 630013, promise 5.** They failed 0.1 s after a set. Three honest reports of a clear fault had been sent at the close, and the fourth came at 6.4 s.
  No late alert followed. The line was named undecided, and the list said that it was incomplete. The manual allows that only if a collector fails too.
  The committee lost its first and third owners. The second had been back for only 6 s, and may not yet have had its links.
- **Seed 630080, promise 7.** They froze 5.5 s before a close. That window took 5.7 s, although 13 of 18 reports were prompt. One of the three committees had lost all three owners.

## After the last round

One change followed it: a view that is blind for want of a report now [waits until 0.2 s](turnout.md#a-committee-that-is-split-between-owners). It has not run on separate machines.
With it, `simulate --seed 640001 --hours 12` broke no rule in 13 hours and 767 faults. Just before it, `all --seed 662817` passed. Neither drew the two cases above.
