# An aggregator's memory

## The problem

At 2,000,000 lines each aggregator held 300 to 360 MiB, and 430 while starting. The targets are 220 MiB, and 600 in storms.

## What each change freed

From heap profiles of a follower, with 7,200 links.

| change | 2,000,000 lines | 20,000,000 lines |
| --- | --- | --- |
| A link's parsed certificates are freed after its handshake | 25 MiB | 25 MiB |
| Assignments' frames are dropped 20 s after the last fetch | 11 MiB | 74 MiB |
| Pebble's memtables are 8 MiB and its cache 24, not 16 and 48 | 11 MiB | 24 MiB |
| No scorers for other owners' committees, since [collectors start at their own](starts.md) | 8 MiB | 35 MiB |

`crypto/tls` has no call that frees certificates, so we cleared the slices that `ConnectionState` shares with the connection. Its documentation says not to
change them, so that was [taken out again](caveats.md#certificates). The results below include its saving.
A record layer of our own would free perhaps 30 MiB more, and is cryptography that we do not want to own.

## Headroom in bytes

The garbage collector's headroom was 15% of the heap between windows, and 150% around a close. Neither fits: names and links never become garbage, and a
starting fleet's handshakes filled all 150%. It is now 16 MiB and 5 bytes a line, or 32 MiB and 80 bytes a line around a close. It stays small while links arrive in a rush.

## Results

Peak resident memory of the largest aggregator, its start included, on an idle 32-core virtual machine. One run each.

| case | before | after | target |
| --- | --- | --- | --- |
| 2,000,000 lines, 10% flooding | 431 MiB | 221 MiB | 220 |
| A 100% storm in every window | 807 MiB | 541 MiB | 600 |
| 20,000,000 lines | 1,568 MiB | 1,448 MiB; followers about 1,100 | 800 |

The storm's p99 went from 0.80 s to 0.42 s, so the smaller headroom did not cost time.
Four runs of a later build, with other changes too, peaked at 236 to 255 MiB in calm, **which misses the target**, and at 535 to 588 in storms.

**20,000,000 lines miss the target.** A follower's live heap is about 790 MiB: 530 for the epoch, 44 for its entry in the log until that is compacted, and about 30 each for
reports, suspects, active faults and TLS buffers. The leader adds 153 for the incidents' history of blind and undecided lines. Reaching 800 needs names and places that stay on disk.

We left the 24 MiB of reports that are kept as evidence, since readers use them.
