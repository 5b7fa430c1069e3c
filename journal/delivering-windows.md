# Getting a decided window to its readers

The latency that counts ends when a reader holds the set. A storm of 2,000,000 alerts is 75 MB of JSON, and of the 5 s allowed from
the close, about 1.5 s is left for this step. Figures are from a 32-core shared virtual machine with a load average of 20 to 90, on two
threads: `go test ./lab/delivery -run '^$' -bench . -benchtime 5x -cpu 2`.

## Rendering

| way | step | time |
| --- | --- | --- |
| standard library | `json.Marshal` | 0.25 s |
| | `gzip`, default level | 2.10 s |
| | `json.Unmarshal` | 1.02 s |
| shipped | the client's own parser, with a copy of the body | 0.09 s |
| | everything: read the record, render, zstd, TLS, decompress, parse | 0.40 s |

The standard steps add up to 3.4 s before any byte moves. The shipped way renders parts of about a megabyte on all cores, compresses
each as its own zstd frame, and shares the result among readers. Gzip stays for browsers and curl, as one stream.

Speed was not the only reason to write the JSON by hand. The bytes must be the same from replicas built with different Go releases, and
`encoding/json` promises no particular escaping. Marshalling was the cheapest of the three steps, which I had not expected.

End to end, `quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2
--storm-every 2 --storm-share 1 --windows 6 --seed 41 --attack flood` delivered its three storms to the last of 40 readers 3.3, 2.9 and
2.3 s after the close.

Tried and dropped: for 6,000 scattered alerts, about 3 of the 7 ms are cache misses on names. Fetching names in batches of 64, so that the
misses overlap, gave 5.5 and 5.4 ms against 6.3 and 7.7 ms, and nothing in a storm. That is under 1% of a window's latency, for code that
relied on touching memory for its side effect.

## A frozen replica

A long poll on a frozen replica looks exactly like one on a healthy replica, so failing over on errors is not enough.

| client | delay after the decision, when its replica froze 1 s before |
| --- | --- |
| one replica at a time: 1 s polls, given up after 2 s | 1,001 ms, which is set by those timers |
| shipped: after 250 ms ask a second replica too, then a third | 0.8 ms |

Shorter timers would narrow the gap, but every poll that ends without a window costs a round of the majority, and a timer near the round
trip abandons healthy replicas. The price of hedging is three open polls for each reader, and two bodies begun and cancelled. Changes are
never hedged: a note would be added twice.

## Verify

Downloading a year of windows from five replicas was never an option, so each replica walks its own chain and returns a hash of each span;
the client compares those, and bisects a span that differs. Spans end by counted work and not by time, so replicas that agree stop at the
same window. Recomputing digests is 150 times slower than checking links (17 s against 0.11 s for a day of 6,000 alerts a window), so by default
it covers the last 1,000 windows and says so. What that leaves unchecked is an old record whose lists changed while its summary and the
storage's checksums did not. `--contents 0` finds that.
