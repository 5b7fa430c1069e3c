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

Two replicas that found damage within half a second could both go: each relied on an answer that the other gave before it decided. A test under the race
detector lost two disks of three that way. A replica that is polled by a damaged one with a lower id now sits out its round. The audit also saw a disk
given up 300 ms after the majority had gone, so a round is now weighed when its answers arrive, not when the next begins.

We did not build repair of single ranges. It would mend a cluster in which every voter has a different bad block, which a whole copy cannot.

## Idle cost

Five idle voters used 75 ms of processor time a second (`BenchmarkIdle`), a fifth of the whole cluster's budget, on 10 ms ticks, 50 ms heartbeats and
keep-alives on forty connections. A coarser tick would have slowed failover. Instead the core says how long it can sleep, heartbeats are 100 ms
apart, and only a connection that carries something is watched. That gave 26 ms. The next commit after a kill went from 24 to 25 ms, and after a
cut from 482 to 442 ms.

## Bytes for each alert

A year at 100 alerts a window took 4.64 bytes an alert, against a target of 4. Of a record's 426 bytes, 64 were digests, about 250 lines and 100 strengths.

| option | bytes an alert | older builds |
| --- | --- | --- |
| As it was (`lab/history -plain`, then with 4 KiB blocks) | 4.64 | |
| Zstd on Pebble's blocks (commit 633483a) | 4.25 | read it |
| No previous digest, and Rice-coded gaps | 3.70 | cannot |

We tried zstd first, since it needs no new format, and guessed 3.8. It found the repeated digest and nothing else: gaps, strengths and digests mixed
together look random byte by byte, at any level. On the busy machine it also filled an empty replica in 75 s, where the new format took 23 s.

Dropping the digest alone would have given 4.3. Keeping only every sixteenth record's own digest would save 0.3 more, but a read would have to hash up to sixteen records, storms included.

Using the new format as soon as every aggregator knows it would close the way back at the moment an upgrade ends. Waiting a week costs about 5 MB.

The heap of the replica that wrote the year was 128, 133, 140, 124, 127 and 120 MiB after each sixth of it.

## Against the sources

We read Raft 3.7.0 and Pebble 2.1.7 beside the ledger.

| the source says | here |
| --- | --- |
| A pre-candidate counts grants for its own term too | That broke the fence's premise: see [log-recovery.md](log-recovery.md). Fixed. |
| Pebble stops all writes once two memtables' worth waits to be flushed, which one large batch can reach | The log would wait behind the applied state. Raised to four. |
| An asynchronous append must be durable before its responses are sent | We do not sync one that only moves the commit index, as Raft's own `MustSync` allows. No response rests on it, and a sync would come between a set and its label. |
| Messages must be marshalled before entries change | They are marshalled on other goroutines. This version never changes an entry or a slice that it has handed out. |
| Damage in the last write-ahead log is an error only if a later record shows that it was synced | Otherwise the disk is an old one, which the guard covers. |
| Opening flushes all that it replays | So what a killed process left unsynced is durable before we answer a poll about it. |

We use no ingestion.
