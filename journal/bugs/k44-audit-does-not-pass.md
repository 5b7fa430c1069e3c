# The audit did not pass as documented, and excused too much (K44)

**Found by** the project's own notes, and by the review of weakened tests.

**How it showed.** `audit all` ran out of files, and `explained` misfired after a restore. [Both were mended earlier](../audit-excuses.md).
Its rules still excused spans of time: any blind line within 10 s of any failure, and any incomplete list within 15 s of one.

**Fix.** Each report is recorded with its owners, and [each excuse](../../audit/README.md#excuses) says which reports went missing. Runs print how often each is used.

| rule | was | is |
| --- | --- | --- |
| `not-blinded`, simulated | Off around every failure | Off for a committee whose three owners all failed, and around a split or a lost majority |
| | One slow report is always allowed | Only on a network that loses packets. Liars alone can then blind nothing. |
| `not-blinded` | Any p-value under the cut could contest a line. A seat with no verdict could count twice. | Only 1e-12 does, and each seat counts once |
| `not-hidden` | Nothing is owed beyond the horizon | The line must be blind, and the list incomplete. The outage also freezes and cuts off, where it only cut power. |
| | An incomplete list is allowed near any fault | It must also have lacked a report that mattered |
| `not-undone` | A restore lifts the retention from the backup on | From the restart on |
| `withdrawn` | A silence that has ended excuses any withdrawal | One for each incident |

The fault that leaves a working majority with no collector is back, as the act `strand`.

**What that found.** A stranded majority [called its lists complete](stranded-collectors-complete-list.md), though it had lost every clear fault. A new leader called a list incomplete whose only doubt was a late alert already. Both are fixed.

**What failed on the way.** We began with no excuse but `slow-report`, `failed-owners`, `marooned` and `horizon`.
In 34 simulated clusters, 15 windows then broke `not-blinded` during a split. In about 33 further hours, five broke it just after a split or a lost majority.
The design does not wait for those reports, so `kept-away` and `no-majority` came back, for 10 s where they had 15.

In real time the 10 s around any failure stay, as `failover`. On a busy machine the record cannot show which reports were held up, and a real-time run is part of CI.
It was needed in 0.6% of the windows of one `audit all`.

**Tests.** `excuses_test.go` has a case for each excuse and its limit. `TestRareActsKeepThePromises` plays the long outages, a split and a stranded majority.
It fails on a build whose lists always say that they are complete. It does not fail on one that only forgets the horizon.

**Not in CI.** The scenarios and `audit all` run in real time, and break `not-deferred` on an overloaded machine. The tests with Telegraf and Prometheus 3 need programs that neither Debian nor conda-forge has. They passed at 5cf24f8 with Telegraf 1.39 and the Prometheus module v0.316.0, both built from their Go modules.
The simulator's collectors still have no baselines. The drills and the tests of `handover` have.

## The runs

All were on a shared machine of 32 cores. **`audit all` did not pass in either run, and was not tried on a quiet machine.** Neither ran out of files or broke `explained`.

| commit | run | load | broken |
| --- | --- | --- | --- |
| ebe3d7e | `all --seed 587047` | 100 to 220 | `not-deferred` 16 times, in 2 of the 12 ordinary clusters. All 11 scenarios passed. |
| fa543d6 | `all --seed 682286` | up to 250 | `not-deferred` 138 times in 7 ordinary clusters, and 29 times in `late-epoch` and `members`. `not-blinded` once. |
| before the fixes of the window's path | `simulate`, seeds from 410001, 411001 and 412001: 46 hours | | The five windows above, while the excuses were being settled. Then one, below. |
| fa543d6 | `simulate --seed 440001`: 40 hours | | `not-held` once |

- **Mutants.** Both runs caught 13. `false-label` no longer compiled, although its patch still fitted. It is mended, and was then caught by 24 wrong answers. `TestEachMutantCompiles` fails without that.
- **Slow commits.** The 138 all closed within one minute, in which commits took 0.3 to 0.7 s where they had taken 0.05 s. These clusters have a window every 0.5 s, and each needs a commit.
- **A backlog that delays those behind it.** In `late-epoch` commits were quick, and several windows in turn were ranked 17.0 s after their close. We think that a queued set which lacks a report passes its deadline, and then waits 2 s more.
  That takes the next past theirs, if windows are shorter than 2 s. It was later [reproduced and fixed](one-stall-defers-every-window.md). `members` was not explained.
- **`not-blinded`** was the checker's error. A revoked collector keeps its seat and is told of no new epoch, so the checker had not counted it as a seat without a verdict. It does now.
- **Seed 412004.** Three collectors that the script had kept silent for 80 s had not heard of an epoch 27 s after its activation. Their first owner had lost power meanwhile, so their idle links were probably dead. They reported again 10 s later.
- **Seed 440031.** A set then waited up to 5 s for a committee that had just lost all its owners, and the rule allows 3 s. The wait was cut to fit.

## On cores of its own

| commit | cores | run | result |
| --- | --- | --- | --- |
| 63919c3 | 4 | `all` | All clusters but one failed to start in 40 s. |
| 57cbd38 | 3, shared with builds and tests | three scenarios | `not-deferred` 147 times. In the logs that we read, commits took up to 1 s. |
| 743b0bd | 13 | `all`, seed 590004 | No rule about time was broken. `latest` was, by [a real bug](latest-after-an-early-backup.md). |
| 58237ec | 13 | `all`, seed 154271 | **Passed,** in 18 minutes and 186 minutes of processor time. |
| 57cbd38 | 1 | `simulate --seed 910001`, 26 hours | Two breaks, both bugs: [split copies](split-copies-leave-lines-undecided.md) and [a renewed cutoff](late-hearer-renews-a-cutoff.md). |
| 58237ec | 1 | `simulate --seed 920001`, 16 hours | None |
| ce223ae | 2 | `simulate --seed 1070001`, 54 hours | Three: [a bug](owners-that-lose-only-the-leader.md), [the checker's error](audit-wants-a-page-for-an-ended-fault.md), and [probably another](audit-allows-one-lost-packet.md). |
| between fixes | 2 | From seeds 1071001 and 1072001, 27 hours each | [One bug](restarted-third-owner-blinds-a-committee.md) in the first. |
| e0b8158 | 5 | `simulate --seed 1073001`, 50 hours | `not-blinded` twice: [one is fixed](refusal-passes-for-a-working-link.md), and [one is a known issue](split-line-is-blind-while-a-collector-moves.md). |

**The seven windows of `members`** are explained by its logs. An outage had left 30 sets that could still be on time, and each of those needs a commit of its own before its label.
Commits took about as long as a window, so the queue stayed 14.5 s old for 15 s. An election of 2.3 s then deferred its head. That is [K23](k23-starved-aggregators.md).

**Why that stays.** Several sets in one commit need a state in which several wait for their labels. That changes the store, the backups and the rule that decides a window once.
With windows of 10 s at most two sets can be on time together, so it would gain nothing there. To label a set in its own commit would make the label a guess.

**`TestEveryActKeepsThePromises`** deferred three late lists once, at a load near 200. It kept no logs. Another test's show that machine stalling for 2 s just at those lists' cutoff, which leaves them 5 s. It was [reproduced later](real-time-audit-fails-when-starved.md).

**Seed 412004** passed when replayed. Its record shows no dead link that would explain it: the three owners had all been up for 50 s. A [likely cause](answers-put-off-pings.md) was found later.

**A second reading of 9d76ea9.** It excuses a blind line only where a revoked seat leaves fewer than a majority against a fault, as was already so for a revoked seat that knew its epoch.
Any other member that is missing breaks `seated` or `whole-record`. But it did not hold that seat against a line that reads healthy. It does now: `TestASeatThatWasNeverToldOfItsEpochRefutesNoFault`.
