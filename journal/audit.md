# An audit that can fail

The promises are about what clients see while things break, and each package had tested only its own part. So the audit
uses real processes and public interfaces, and a checker written from the documents. [audit/README.md](../audit/README.md) has the rules.

## Choices

None of these alternatives was built, so none has numbers.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Partitions | A proxy that holds bytes | Network namespaces and packet filters | It needs no privileges. It can cut one direction for real, where dropped packets stop TCP both ways, and it can cut the log alone, which exposes `early-serve`. |
| Power loss | Marks of what was synced, and truncation after the kill | Holding writes in memory until a sync | A plain kill must keep unsynced writes. |
| Collectors | A script of its own | The simulator's fleet | The checker needs the time of each report, and both stories of a two-faced liar. |
| Size | A dozen small clusters | One large one | Faults on one cluster come one after another. A cluster takes about 25 a minute. |
| Between faults | Wait until all serve | Wait until the windows have caught up | The first finding below needs faults during a backlog. |

## What it found

No run of an unbroken build showed two answers for a window, an invented alert or a `latest` that went back. The log held.
Every finding was in the leader's wait for reports, or in its clock.

| run | faults | broken |
| --- | --- | --- |
| 1 | 759 | 1 window deferred with a majority, 2 false latencies, 1 window with a needlessly blind line |
| 2, same product | 1,159 | 30 deferred, 13 false latencies, 6 windows that lost clear faults |
| 3, after the first four fixes | 1,197 | 3 deferred |
| 4, the same | 1,056 | none |
| 5 and 6, after the fifth fix | 3,606 | none |

1. **Each election gave an overdue window a new cutoff.** With one dark committee in the backlog and an election every few seconds,
   nothing was decided for over 80 s. The cutoff now counts from the end of the outage, which aggregators pass on to each other.
2. **Two kinds of window got no time for reports to be sent again**: one that was 12 to 14 s old when an outage ended, and one whose leader
   was frozen while gathering it. The frozen leader woke past its cutoff and decided every line blind. The limits now follow the same
   end of the outage, and are computed again as the wait goes on.
3. **A healed partition moved the clock by up to 340 ms.** The held questions were all answered late in one direction, and each reading
   was taken at the middle of its round trip. A reading now moves the time only if the time is outside that trip.
4. **Split reports were collected only for a clear fault's sake**, so a line with five verdicts was named blind. They are now also collected
   when they would cure a blind line. Collecting whenever a committee has any blind line would have let liars slow every window, since some modems are always off.
5. **Each new leader waited 2 s for a shard that it knew to be silent.** Three leader failures around a dark window's cutoff used up the deadline.

The fifth shows a limit that remains. A window that waits for its cutoff has 5 s to spare, and a new leader may give collectors half of that.
Enough leader failures inside those seconds will defer it, and the windows behind it.

Run 4 also had 16 deferred windows with every line blind, which no rule had flagged: power failed 0.3 s after an epoch was scheduled, and the
collectors reported under the old one. The product's collector now reports such windows again. The audit's collectors do not, and the checker counts them.

## Mistakes

- The first old disks were made by killing all five just after their start. That wiped `no-fsync` before anything was recorded, so it went
  uncaught. They are now made after a clean stop.
- A run with no finding says little: runs 3 and 4 were of the same fixes.

## The last runs

A run of `all` on nearly final code passed, with 2,013 faults. The next, seed 359789, deferred one window by 0.3 s with a majority connected: the limit above. Elections had
moved its cutoff to 12.5 s, the leader lost power at that moment, and the next was wiped 2 s later. We gave up 1.5 s of the time for re-sending, so
that 4 s are kept rather than 2.5. The same seed then passed, and its slowest window with a majority took 11.9 s, against 15.0 and 15.3 s in the two runs before.

The price is that an outage which ends 6 to 7.5 s after a close now gives that window a cutoff beyond its deadline. The limit is narrower, and not gone.
