# Getting a set to 40 readers

A storm of 2,000,000 alerts is 75 MB of JSON, and each reader was sent up to three copies. Of the 1 s allowed from the close,
0.35 s is for this step. The figures are from `lab/delivery/network`: real TCP (BBR) through a link of 30 ms, 0.1% loss and
1 Gbit/s a replica, on connections that had carried only a calm window. The machine was shared, with a load average of 17 to 90
on 32 cores, so ranges are over repeated runs of 5 to 10 storms.

## The form

The compact set is the committed bytes: runs, a Rice code or a bitmap for the lines, and a byte for each e-value. That is 2.0 MB
for a full storm and 1.25 MB for a scattered half. Forty readers then need 16 MB from each replica, or 0.13 s on the wire.
Names come from a cache that the client fills beforehand, and are looked up only when asked for.

A restore can give a line's number to another name. So the cache has a version, which each compact answer states in a header.
It cannot be in the body, whose bytes must outlive a restore.

## Who sends it

| way | busiest replica | p50 | p99 |
| --- | --- | --- | --- |
| JSON, the first replica to answer | 309 MB | 2.7 s | 6.2 s |
| JSON, each reader keeping to its own replica (shipped) | 159 MB | 1.8 s | 3.0 s |
| compact, whole, from one replica, readers spread perfectly | 16 MB | 0.31 s | 0.62 s |
| compact, a fifth from each replica (shipped) | 16 to 17 MB | 0.21 to 0.23 s | 0.30 to 0.43 s |
| the same, one replica frozen | 22 to 24 MB | 0.24 to 0.29 s | 0.41 to 0.58 s |

I expected parts to help by evening out the load. The third row is already even, and is still slower. The likely cause is that a
connection which has only carried calm windows has small windows, and five of them open five times as fast; I did not trace it.
With packets of 1,500 bytes the gain goes: p99 0.53, 0.64 and 1.2 s in parts, against 0.69, 0.70 and 0.79 s whole.

A small notice from three replicas, followed by one fetch, was not built. It is the third row and one more round trip.

A set of up to 48 KiB comes whole from every replica, and the first wins. That costs 0.57 MB a replica in a calm window in place of
0.11 MB. In return a lost packet or a frozen replica costs nothing (p99 29 and 32 ms), and the reader always hears the leader,
which applies one hop before the others.

The first hedge asked any replica for a part that lagged. Followers apply a storm later than the leader, so that could double
the load just when the links are full. Now only a replica that has finished its own part is asked. The two could not be told
apart in this benchmark's noise, where all replicas apply at nearly the same time.

The first row was a surprise. The client preferred whichever replica had answered first, and that is the same one for every reader.

## The digest

The digest's text is fixed, and is 52 MB in a storm. SHA-256 alone takes 39 ms of it. With the numbers copied from tables,
applying `AppendRecord` takes 75 to 80 ms (`go test ./internal/model/state -bench Storm`); the digest alone took 164 ms before. It runs after
the set is served, on one core. Hashing on a second core was left out, since the other one is sending the set.

## The cache

A cancelled read of history used to leave its rendering queued, because readers shared it and so none could end it. Now each
reader queues under its own context, and shares a rendering only once it has its turn. The cache is `golang-lru` with
`singleflight`. A cache that admits by frequency would be wrong here: the newest window is the one that everybody is about to want.
