# What reserves cost a collector

A collector keeps no store of reserves. It holds a line's while it compares the line, and [the baselines of lines that have left](bugs/edge-readded-line-learns-its-fault.md).

One collector had 3,503 lines with five metrics, which is its share at full size. It ran in a test, on a fake clock, and all its lines were replaced every 50 windows. These are live heaps after a collection.

| | with reserves | in a cluster that has none |
| --- | --- | --- |
| The most while its first lines were compared | 40.6 MiB | 29.0 MiB |
| Afterwards | 28.5 MiB | 28.3 MiB |
| With 3,503 lines that had left | 41.3 MiB | 41.0 MiB |
| With 7,006, which is the limit for healthy ones | 52.8 MiB | 52.5 MiB |

So reserves take 12 MiB for the first minutes of a move, and nothing afterwards. `doubts.json` was at most 14 MB, nearly all of it for lines that had left.

Over 12 moves the heap grew by another 3.5 MiB with each. A profile put 97% of that in the feed's catalogue of series, which starts afresh at 64 MiB.

The aggregators keep reserves on disk, behind Pebble's fixed cache: [0.44 GB at full size](bugs/reserves-fill-one-batch.md). That of a retired line is no longer read after eight days, but is not deleted.
