# What the checker may excuse

Several rules had been loosened after failures. ([Later work](bugs/k44-audit-does-not-pass.md) narrowed the excuses below.) We took every excuse out, checked kept records again, and put back only what the design allows.
The records were 30 simulated clusters of 30 minutes, and all eleven scenarios of seed 559385 at a load of up to 185.
[`excuses_test.go`](../audit/check/excuses_test.go) has a case for each excuse that went or stayed.

## `not-held`

| excuse | now | why |
| --- | --- | --- |
| Half the fleet is missing | Only if under a fifth of the reports were prompt | So few could be mostly liars'. See [turnout.md](turnout.md). |
| Any honest report was late | Gone | No window waits for a few stragglers. |
| A record's first window | Gone | The recorder reads the set before it, so the wait for that is known. |
| Any fault in the 30 s before | A fault between the close and the read, or a lost majority or a split in the 10 s before | With no time before, two simulated windows failed. Both followed a lost majority, after which the set waits for collectors on purpose. |
| A fault of the effect `none` | Gone, also for `paged` and incomplete late lists | Every real-time run lists wrong collectors' clocks from start to end, so **the rule had never run in real time**. |

## `not-blinded`

| excuse | now | why |
| --- | --- | --- |
| A liar's flood is not prompt | Only in JSON | Only those are read last. A flood also counted twice toward doubt, as strong and as absent. |
| An epoch's first window | Gone | No record needed it. |
| A line that is faulty, or lately alerted | Only if the seats without a verdict could make it clear | That is the product's rule. Any line may have alerted just before the record began, unless the cluster is fresh (`audit record --fresh`), as the audit's own are. |
| A fault began or ended within 30 s | 10 s | With no time at all, 114 real-time windows and 6 simulated ones failed. Reports that go to a failing owner are absent at the stop, and their lines are named. |
| Prompt is 50 ms, and one report may be slow | Kept | The design defines the first. The second follows from stopping on arrivals, with lost packets. |

Real-time runs have a fault every few seconds, so `not-blinded` judges them only during their long faults. The simulator gives it most of its windows.

## Two rules that asked too much

- **`explained`.** A history showed a late alert, and a restore then lost that list before the recorder had read it. The history was true when it was read.
  After the restore it says that the line was undecided, as the set does. The rule allows the first, on undecided lines only, and now demands the second.
- **`not-hidden`** knew that an outage beyond the horizon costs a set its reports, but not that it costs an open late list the same. The list must say that it is incomplete.

## With real collectors

Their reports are not recorded, so no rule can say what they sent. The checks that need no reports now run: committees' sizes and the liars' places in them,
late alerts' e-values, and the counts of blind lines. Only the checker's tests have tried that.

## What the stricter rules found

**A follower that lagged took seconds to catch up.** It was 35 s behind when two others failed, and a set then took 5.1 s.
Raft repeats its probe, of up to 1 MiB, whenever a heartbeat is answered. Heartbeats come every 30 ms on a connection of their own, so the copies queued up
ahead of the next entries: 10 MB for a backlog of 0.5 MB, in 20 heartbeats. A repeated probe now carries no entries.

| cut a follower's log for 35 s, heal it, and pause two others 0.1 s later | the next window, in 8 tries at a load of about 120 |
| --- | --- |
| Every probe has its entries | 0.16 to 4.1 s, median 2.0 s |
| Only the first | 0.18 to 0.45 s, median 0.31 s |

Emptying every probe would be simpler, and would cost a new leader a round trip for each follower that lacks a large entry. It was not built.

## The files that ran out

All eleven scenarios in one process had used up 20,000 files. No aggregator or recorder had more than about 360, so the product leaks none.
The proxy held each dial that a partition stopped, long after its caller had given up. A minute into the run it had 10,306 files.
Real TCP forgets such a dial, and now the proxy does. Bytes on an open connection still arrive late. The scenarios then peak at 8,144 files, and `all` at 10,312.

## The runs

All had seed 559385, on a shared 32-core machine whose load was mostly 50 to 200. None of these passed under the stricter rules. [Later runs](failing-leaders.md#the-runs) did.

| commit | run | broken |
| --- | --- | --- |
| 52b754c | `scenarios`, under the old rules | None |
| 5763af9 | `all` | `not-held` once: the lagging follower above. All 14 mutants were caught. |
| 9d2a4a8 | `all` | `chain` once. The last reads found a flipped bit, and `verify` ran during the 2 s of the repair. The audit now lets that replica's repair finish. All 14 mutants were caught. |
| 7ef63b8 | `scenarios` | `not-deferred` 9 times, and `not-blinded` once. Neither rule was loosened. |

- The nine were late lists, in `rekey` and `rotation`. Four or more leaders had failed in the 10 s around their deadlines. The label was true, and the guarantees name that cost.
- The blind line was in `widening`, 12 s after two aggregators failed. It had 7 prompt verdicts of the 6 needed, and the set came at 104 ms. [Both causes](failing-leaders.md) were found later.
