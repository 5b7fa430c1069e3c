# What the audit did not try

The first audit failed aggregators and read windows. Set against the documents again, it left out most of what operators do, and all
that they are told is saved. [audit/README.md](../audit/README.md#in-real-time) has the scenarios that close those gaps.

## Choices

None of the alternatives was built, so none has numbers.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Where the new acts go | Clusters of their own | The ordinary deck | The old runs keep their workload and seeds, so their results still compare. |
| Who changes collectors | The recorder | The chaos command | It knows who lies, and must host each newcomer. |
| Whom to ban | Liars only | Anyone | Every clear fault is then still owed. Three bans in a committee of seven show in `degraded_lines`. |
| JSON collectors | A client written from the API's page | The product's uplink | It tests the page too. |
| The earlier release | Its own tree builds it | Today's patches on old source | The patches follow the code. |

## The runs

All were on a 32-core shared virtual machine, whose load average was 60 to 360, and 14 to 95 in the last two. Lateness is therefore hard to assign, and each case was read in the logs.

| build | run | faults | broken |
| --- | --- | --- | --- |
| c10db51 | ordinary, seed 122467 | 1,843 | 40 windows deferred with a majority (finding 1) |
| c10db51 and a few commits | scenarios of 100 s, and `restore` again | 302 | 4 deferred after the long outage (1); `latest` went back 54 times (2) |
| bacb899 | scenarios | 723 | `latest`, 278 times (2); 151 acknowledgements gone (3); 4 windows needlessly blind (4); 45 deferred and 4 read late, at a load near 300 |
| 339d172 | `all`, seed 586841 | 1,494 and 705 | Two clusters never recovered (5); 4 needlessly blind (4); 7 deferred; a restore of the wrong backup (below) |
| 78fcaed | `all`, seed 245516 | 1,355 and 876 | 2 needlessly blind (4); 2 deferred at a load over 300; 2 deferred after the long outage (6) |
| 1f74ecc | `all`, seed 245516, ordinary clusters | 1,322 | none |
| 1f74ecc | the same run, scenarios | 804 | 15 deferred in the first minute of `upgrade` (7) |
| d8907c4 | `long-outage` | 6 | none |
| 7d34a3c | `all`, seed 175350 | 1,763 and 773 | `upgrade` never recovered (8) |
| 7d34a3c | ordinary, seed 25824 | 1,699 | none; at a load over 200 an earlier build had broken `not-deferred` and `true-label` on it |

1. **A backlog was committed one window at a time**, and only after a dark window at its head had waited out a new cutoff. The windows that closed
   after the majority's return had 5 s for all of it. A backlog now takes a few round trips.
2. **After a restore, `latest` was the backup's last window** until a new one was decided. It now answers 503 until then.
3. **Acknowledgements vanished** because a change had made them end when an incident escalates or reopens. That is meant, so the audit now
   looks for them in the incident's events. It no longer sees whether the incident itself shows one.
4. **Windows were decided without reports that had been sent promptly**: in a backlog, and under the shortened grace just after owners had restarted.
   The wait now goes on while an awaited report could save a line from being blind.
5. **A repair counts as a lost disk.** A replica with a corrupt block serves until it can be spared, and then discards its store. The next act wiped two more, which is beyond
   the promise, and the cluster rightly refused to go on. The audit now spares a third disk while `status` warns of a repair. In one case the
   replica had gone by answers 0.3 s old, when three peers were already down; it now acts only on fresh ones.
6. **A dark window early in a backlog of 600** holds it for the cutoff, and the rest then take 5 s. Those behind it are now gathered while it waits.
7. **Leaders of c10db51 worked through a backlog of 69 windows at under 3 a second.** They led for all 15 s of the first window that was wrongly deferred. That is not the whole cause:
   an upgraded aggregator then led for 2.4 s, at a load of 160, and decided no set. Its log does not say what it waited for. When it led again, it decided 26 in 1.4 s.
8. **All five stopped with three upgraded.** Those three had to copy the log of the last leader, which ran c10db51 and could give only its applied state. They fetched that again and again, and
   never voted. On a copy of the disks the wait survived a restart and the upgrade of the other old aggregator. It ended with the upgrade of that leader; `verify` passed, and the last window read before had the same digest.
   The rule was not loosened, so `upgrade` from c10db51 can fail this way. `status` does not say what the cluster waits for. The scenario ended there, so this build was not audited with four or five upgraded.

A trial of the steps for separate machines also caught an aggregator crashing when a collector dialled it on an empty disk, in a build that lasted minutes.

## Mistakes

- On the starved machine `no-fsync` and `no-guard` once went uncaught. Their traps began before the first window was decided, and each outage renewed its cutoff, so there
  was nothing to lose. A hunt now waits for the windows to be current.
- Readers who follow in order came to a published window 15 s after it was readable, which broke `true-label`. Counting the sight of any later
  window would have weakened the rule, as its test showed. The scenarios got a reader that skips the backlog instead.
- When a backup failed on a corrupt replica, the scenario restored the one before, and blamed the product for the loss. A failed backup now breaks `recovers`, and `quorvet backup` itself tries the other replicas.
- The late window after the long outage was first put down to starvation. It came again at a quarter of the load.
- A window 17 s late was blamed on the rule for outages. The logs' `grace_ms` showed four elections, each of which restarted a slow gathering.

## The last runs

`all --seed 175350`, at 7d34a3c, passed its ordinary clusters (1,763 faults) and six scenarios. `upgrade` stalled, for the reason in [log-recovery.md](log-recovery.md#a-power-cut-in-mid-upgrade).
The run before it deferred 15 windows in `upgrade`, mostly behind leaders of the first release, although an upgraded leader also decided nothing for 2.4 s at a load of 160.
After the last changes, seed 63258 passed everything. That does not show the stall to be cured: nothing was changed that could cure it.

## Moves, rekeys and the way back

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Liars under a rotation | Three in the whole fleet | A share of each committee | A new draw could then capture a committee, and the FDP would rightly fail. |
| The size of a committee | Each epoch's table, as an operator reads it | Counting the collectors with the same lines | Counting had to excuse any committee that was one short once anyone was revoked. The table names the one. |
| An acknowledgement | The incident, between two reads of its history | The history alone | A build whose incidents never showed it passed. It is now a mutant. |

The first run of `evacuation` broke `not-hidden` and `not-blinded` in four windows. Each closed within 250 ms after its committee was quarantined, and named the lines blind.
The checker had met only banned liars, who owe nothing. It now owes no fault to a collector whose ban falls between the close and the commit.

All five were lost in each mixture of 9e89247 and this build, on the way up and back, 16 times a run. They always recovered by themselves.

| build | run | broken |
| --- | --- | --- |
| 9e89247 | `upgrade`, seed 738504 | `not-hidden` in 2 windows (9) |
| c3adf71 | `all`, seed 610085 | `not-hidden` in 4 windows (10); `withdrawn` twice (11) |
| 5156286 | `all`, seed 584014 | `not-blinded` twice (12) |
| 27e62ca | `all`, seed 49990 | none |
| 9dced4b | `all`, seed 869125, and separate machines | none |
| a1dc0f6 | `all`, seed 597046 | none |

9. **An outage destroyed reports that had been on time, and left 5.5 s to send them again.** A partition of the collectors then cost them 5 s, to notice their dead links.
   Every window that an outage touches now gets a whole cutoff from its end.
10. **The leader knew who held a committee's reports, and ranked without them.** Both holders were cut off for the 2.4 s before the cutoff, and the third owner had just restarted.
    An overdue window now waits 3 s more for such a holder. A longer cut still loses the fault, and names its line blind; the guarantees say so, and the rule was not loosened.
11. **An acknowledgement outlived its incident's return** while an added aggregator had not yet started. That member counted as the oldest build, so the command that withdraws was not used.
    Reading the code had also shown a race with the acknowledgement's own commit. Both are fixed.
12. **A new rule for standing faults named lines blind after the wait had ended**, although a prompt honest report would have cleared them. The wait now knows of it.

## A lifted silence came back

At a566aac, a run on separate machines with seed 629459 broke `confirmed` once in 1,876 changes, and no other rule in 936 windows.

| seconds into a pause of two aggregators | what happened |
| --- | --- |
| 0.5 | An operator sent a silence of everything for a day, and had no answer in 8 s. |
| 8.6 | Its second attempt made silence 122. |
| 15.0 | The operator lifted it. |
| 18.0 | The two aggregators were resumed. |
| 18.2 | Silence 124 was made, with the same reason. It was never lifted. |

The record does not name the aggregator that got an attempt, but the times fit only a paused one that read the first attempt as it woke.
A request is stamped when it is handled, so that attempt counted as later than the lift, and a silence that was lifted earlier may be set again.

We reproduced it on three local aggregators, by pausing a follower with a request in its socket. It was wider than silences: an abandoned, shorter retention replaced a later one.

| the late request, of 10 | took effect before | after |
| --- | --- | --- |
| A silence, whose sender had hung up | 3 | 0 |
| A retention, whose sender had hung up | 5 | 0 |
| A silence, whose connection stayed open | 10 | 0 |

The server sees a hang-up only once it has read the body, and it read the body after the barrier, just before it submitted. It now reads first, so the barrier's round trip is time enough to notice.
That is no proof, since a proxy may hold the connection open. So a silence is also stamped before the barrier, and looked for after it. An attempt is then either stamped before the lift, which the log catches,
or sees its twin. The price is that the same silence cannot be set again for 5 minutes.

| option that lost | why |
| --- | --- |
| Change what the log takes for a repeat | Replicas of two builds would disagree. A new kind of command would close the way back. |
| A key from the client for each change | It is exact, and covers every change. It needs such a command too, and does nothing for programs that send no key. |

## The runs after that fix

| build | run | broken |
| --- | --- | --- |
| a566aac | `all`, seed 931942 | No verdict: its processes ended during the scenarios. The ordinary clusters had broken no rule in 1,701 faults, and the ten mutants were caught. |
| aaec371 | Separate machines, seed 629459, with the same faults and six more pauses of two aggregators | None, in 1,117 windows and 2,211 changes. During the pauses 32 attempts had no answer, 11 of them at silences. |
| aaec371 | `all`, seed 277767 | `not-blinded` once, in `rekey` (13) |

13. **An aggregator was cut off just after its first census.** The other four had each restarted in the last 5 s, and a collector that has one link is slow to make more.
    The fifth was cut off from 11 ms after a close until 1.43 s. The leader ranked at 567 ms on 24 reports of 28, and named blind a line that had exactly four honest verdicts, all sent within 11 ms.
    A line that would be blind waits only for aggregators that have given no census at all, so one from the window's first milliseconds ends the wait.
    In the rig of `gather`, with one report held by one shard, a cut 1 ms before the close blinds nothing, and a cut 3 ms after it blinds the line.
    The record does not list links, so that the fifth alone held the missing reports is inferred. No clear fault was lost. `gather` has not changed since a1dc0f6, which passed.
    Such a line now waits for a census that was asked after the grace. By itself that made those windows take 0.81 s, since a census waits up to 250 ms for news, so the leader now says how long it may wait.
    An aggregator that stays silent for 2 s is still given up, and its reports are then missing.

## The runs after the fix for a cut-off holder

| build | run | broken |
| --- | --- | --- |
| 33e5303 | `all`, seed 277767 | None, in 3,352 faults and 17,860 windows. The ten mutants were caught. |
| 33e5303 | Separate machines, seed 629459, with the same 42 faults | None, in 1,110 windows and 2,077 changes. During the pauses of two aggregators 30 attempts had no answer, 3 of them at silences. |

Each was run once. A seed does not fix the timing, so neither pass shows that the failing moment came again. The evidence for the fix is the test in `gather`, which fails without it.

The same rig shows what the fix leaves. One shard alone holds a verdict that a line needs, and is lost 3 ms after the close.

| the holder | before | after |
| --- | --- | --- |
| Is silent until 1.43 s | Blind, at 0.51 s | Not blind, at 1.52 s |
| Is silent until 1.9 s | Blind, at 0.51 s | Not blind, at 2.0 s |
| Is silent until 2.5 s | Blind, at 0.51 s | Blind, at 2.04 s |
| Fails every call until 1.43 s | Blind, at 0.51 s | Blind, at 0.52 s |

A failed census ends the wait as an answered one does. The last two rows would break `not-blinded`, which was not loosened.
The price of the fix is in the third: a window with a line that an awaited report could save waits 2 s for an aggregator that has just gone silent.
