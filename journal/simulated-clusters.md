# Whole clusters in simulated time

**Problem.** The release's wrong answers lay where features meet. The real-time audit missed them: it has five aggregators, no line that is
always faulty, and forces any change that takes 30 s. Its windows last 0.5 s, so little that is counted in windows happens as it would in service.

**Chosen.** Real aggregators run in a `testing/synctest` bubble, under the audit's own recorder and checker. The product gained `aggregator.Host`,
which gives the dialer, the disk, the wall clock and the log's pipe.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What runs | The product, through `aggregator.Run` | A model, or step functions that replay from a seed | The bugs were in the joins. The same simulator ran before and after the window's path was rewritten. The price is that a seed does not replay exactly. |
| Bubbles | One for each process | Several in one | The second crashed: zstd keeps channels in global variables. A process also contains a hang. |
| A cut | Holds bytes, then delivers them as in slow start | Closing connections | Late attempts need data that outlives its sender's patience. |
| Faults | Each seed leaves some acts out | Every act in every run | Not compared. |

## What it finds in the release

The product was 341c992 with two seams: `Host`, and a channel in place of one mutex in the log. The audit was that of commit db3c64b or shortly before, which reads only
labelled records. `simulate --seed 1 --hours 12` (24 seeds, 5 minutes on 6 cores) found the first seven rows, with nothing aimed at them but the carrier and the kinds of fault.

| bug | rule | seeds |
| --- | --- | --- |
| Rotating, widening and replacing a collector never finish on a carrier | `finishes` | 4, 13, 16, 17, 19, 21, 22 |
| Cut-off aggregators keep their collectors, and a clear fault stays blind beside a working majority | `not-hidden` | 23, with 7 aggregators |
| A brief error of all clocks decides windows that have not closed | `not-early` | 11, 18, 21 |
| Old evidence changes after a release | `explained` | 12, 13, 16, 20, 22, 23 |
| History shows a line as blind before it was added | `explained` | 5 |
| Honest collectors are named as hiders | `not-framed` | 19 of the 24 |
| Late liars and dead collectors hold a window for 10 s | `not-held` | 21 of the 24 |
| A late `Retain`, `Release` or `Quarantine` undoes a newer one | `not-undone` | 2, 3 and 4 of four with `--acts ambush --work both --each 15m` |

The rules were written with the list of bugs in hand. It did not find the false `published` label under slow disks: that audit excused a slow majority
from `readable`, which the present one does not. It cannot find bugs of overload, and it has no act for an aggregator left running through a restore.

**Random timing does not find late attempts.** The fault must begin within one round trip of a change. 24 hours on the release found none, and
a build without the guard passed 2 hours. The act `ambush` waits until an operator sets out, and then strikes within 8 round trips. That build then failed 8 seeds of 8.
A first version struck within 4 round trips, before most changes had been forwarded, and found nothing.

## What it found in the new code

| seed | bug | fix |
| --- | --- | --- |
| 116, of 20 minutes | A late report on an epoch's last window was refused if the next epoch retired its collector. The clear fault got no late alert, and the list said complete. | The intake knows every epoch that has an open window. |
| 2009, 2021, 2030 | In an epoch's first window, collectors that had changed committees reported to their old owner. Half the lines were undecided for 30 ms. | A report goes to the owner of its own duty. |
| `chaos`, and then the act `vouch` | The guard against late attempts read the state before any POST, so `vouch` was refused by every recovering replica. | That route takes no position. |
| 10061 | Three flooders and one poller's own trouble framed an honest collector. | [Flooders are no witnesses](suspects-vantage.md). |

## The long run

`simulate --seed 10000 --hours 500 --jobs 8` ran on commit a1b988e, built with a profile, for 82 minutes on a crowded machine. It was stopped
after 983 of its 1,000 seeds, which had judged 192,797 windows: **535 hours**. That commit had the new path, but not the acts `ambush` and `vouch`, nor the later changes to elections and to the last call.

There were 33,688 faults, 286 restores, 170 replaced aggregators, 1,962,576 clear faults and 74,651 late alerts. The mean FDP was 0.23%.
No seed showed two answers for a window, a broken chain, an invented alert or a false `published`. The run was not clean: 19 seeds broke a rule.

| seeds | cause | now |
| --- | --- | --- |
| 10048, 10075, 10154, 10594; 10206, 10857; 10317, 10525, 10911; 10240; 10314 | A rule asked for more than is promised: with half the fleet missing; of a collector that was cut off; under a one-way cut; of a removed aggregator; at the horizon. | Their records pass the mended checker, once one-way cuts are listed as `mute`. |
| 10242, 10372, 10389, 10791 | The audit's JSON reporter starved itself after a long outage. | Mended. Four runs of that outage pass. |
| 10061 | Flooders framed an honest collector. | Fixed. |
| 10558 | An honest collector could not see three separate faults that most of its peers saw, and was named a hider. | Left. Its reports are a hider's. |
| 10741, 10960 | Amid three or more faults, a leader with a stalling disk labelled `deferred` what was readable in time. | [Two bugs](simulator-breaks.md), since fixed. |

On commit 4165604, with all the acts, `--seed 5000 --hours 30` covered 33 hours and 1,820 faults. Two seeds, 5042 and 5052, each had one window that broke
`not-blinded`, as had seed 4005 of `--work json` before. In each, half the collectors reported in JSON, and a set went without several prompt reports. The lines were named blind, and
no clear fault was lost. None came back on a second run, and the cause was [found only later](simulator-breaks.md).

## Rules that were loosened

A window no longer waits for a line in doubt, so `not-blinded` asked for more than is promised. It now allows for one slow report, for the 30 s after a fault
begins or ends, for an epoch's first window, and for a line that alerted lately. "Prompt" went from 200 ms to the design's 50 ms. A window may be
`deferred` with a latency under 15 s, unless a majority with working disks was connected.

`not-hidden` counts a report from its sending, and the promise from its arrival. In seed 10206 a collector was cut from four of five aggregators 5 s after a close, and
reported 2.3 s later. It had found no other by the cutoff, and the line was rightly left undecided. Under that fault the rule now covers reports sent within 3 s, not 9 s.
The real-time audit sent none that it counted later than 2.5 s. `not-held` first failed windows for which half the fleet or more sent nothing, and now lets those wait.
`majority` took a one-way cut for a full one. In seed 10317 a follower that could hear two others, and not be heard, rightly served a set that those three had synced.
A window that is decided beyond the 15-minute horizon owes no alert, even if some of its reports were still held.

The simulator also found a livelock in the audit's own JSON reporter (seed 10242). After a long outage it resent its backlog until it got 429, and so never fetched the assignment that would have ended that.

## Speed

| on one core of a shared AMD EPYC | simulated time for each second |
| --- | --- |
| The release, under the first recorder | 33 s |
| The new path | 48 s |
| With health sent as JSON, `GOGC=1000`, and 5 aggregators in two seeds of three | 80 s |

The three last changes were not measured apart. What is left is mostly the product's idle work: heartbeats, and health calls from each aggregator to every other.
A contended `sync.Mutex` stops simulated time, so only the write-ahead log's syncs can be slow. Pebble syncs other files under a mutex.
