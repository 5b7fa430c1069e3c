# What Pebble does not check, and what it does with a full disk

## Writes missing from the middle

We assumed that Pebble's checksums turn every flipped bit into an error. A test flipped one in the middle of the manifest of a sole voter,
and the store opened without complaint, as an earlier state. Pebble takes a bad manifest record for a torn end. It then deletes the tables that the rest would
have named, and replays whatever write-ahead logs are left. That can leave new writes on top of a gap, which is worse than an old disk: the
recovery guard sees a log that is up to date. A copy of a folder that is in use can have the same gap.

| option | cost | catches |
| --- | --- | --- |
| Read all history at each start | 3 s for a year | missing items, not stale keys |
| Refuse any manifest that does not end cleanly | none | also refuses an honest power cut |
| Refuse a bad manifest record unless it is cut short | one small read | flipped bits, except some in a length; acts before Pebble deletes anything |
| Each batch sets a link and deletes the one before | two tiny keys a batch | any gap, whatever its cause |

We ship the last two. Cutting the power before every file operation in turn, with half of the unsynced data surviving, then showed that Pebble
can keep a manifest's marker and lose the manifest. We now sync the folder between the two.

## A full disk

Pebble's source ends the process on a failed commit, and panics if it cannot make a write-ahead log. Its logger's `Fatalf` may not return. So the
file system that we give it never reports a failed write: it tells the replica, and parks the goroutine. That leaks the goroutine, in a process that
is about to exit.

## When to give up a damaged disk

Wiping at the first bad block is simplest. But with three voters and one down, it turns one unreadable window into an outage, and two such
wipes lose the majority. The replica's log in memory is sound, so it keeps voting until a majority stands without it.

We did not build repair of single ranges. It would mend a cluster in which every voter has a different bad block, which a whole copy cannot.

## Idle cost

Five idle voters used 75 ms of processor time a second (`BenchmarkIdle`), a fifth of the whole cluster's budget, on 10 ms ticks, 50 ms heartbeats and
keep-alives on forty connections. A coarser tick would have slowed failover. Instead the core says how long it can sleep, heartbeats are 100 ms
apart, and only a connection that carries something is watched. That gave 26 ms. The next commit after a kill went from 24 to 25 ms, and after a
cut from 482 to 442 ms.
