# A storm at the speed of the wire

## The problem and the floor

With every line faulty and p-values from 1e-4 to 1e-15, the release took 5.5 s at the median on the standard network, and 9.4 s at p99.

| step | bytes through one aggregator | floor at 1 Gbit/s |
| --- | --- | --- |
| reports, one copy | 18 MB in | 165 ms |
| the last merges and views | 3 MB in, at the leader | 45 ms |
| ranking | | 10 ms |
| the commit | 8 MB out, at the leader | 100 ms |
| 8 of the 40 readers | 16 MB out | 180 ms |

That is 0.5 s. The test machines spend their own two cores on a tunnel for every byte, so they cannot reach it.

## What each change gained

Times on separate machines are of 4 to 8 storms each. Benchmarks ran on a loaded 32-core machine.

| change | before | after |
| --- | --- | --- |
| AVX2 for the sorting network and the counts, and reused tables (`BenchmarkMerge/storm`, one committee) | 1,441 µs, 308 KB | 228 µs, 58 KB |
| The same, with two flooders and no storm | 63 µs | 16 µs |
| One copy, pushed views, and a compact set (together; to the reader, p50) | 5.5 s | 1.08 s |
| Collectors spread their reports over 0.11 s (the leader has ranked) | 456 to 507 ms, with up to 900 reports missing | 367 to 506 ms, with about 10 missing |
| One turn for a whole committee, so that merging overlaps the arrivals | 367 to 506 ms | 419 to 430 ms: no gain that we could see |
| Ranking by histogram straight into the committed bytes, with no list of lines (`BenchmarkStorm`) | 47 ms, 22 MB | 32 ms, 3 MB |
| The same on separate machines (the leader has ranked) | 419 to 430 ms | 311 to 505 ms, typically 340 |

## What failed

- Reading faster made things worse. Once the fleet sent all reports within 60 ms, the link dropped a fifth of them. They came again 230 ms later, after the owner had stopped. We had thought of pacing as
  something that only datagrams need. It assumes 1 Gbit/s, so on a faster link it costs a storm up to 0.1 s.
- We held a storm's label back by 0.3 s, so that its digest and its incidents would not take the cores from the readers. With the two builds swapped between two sets of machines, the slowest reader's
  median was 1,008 and 1,099 ms with the delay, and 1,085 and 1,001 without. We took it out.
- We blamed the readers' machines for the 0.3 to 0.5 s from the commit to the last reader. Giving them six cores instead of two changed nothing. Putting all 40 on one machine did cost about 0.4 s.

## Not built

One byte for each p-value would halve the reports, and save about 80 ms. It rounds each p-value up by a tenth on average, which loses weak faults, and `quorvet decide` would no longer give the cluster's set.
An entropy code for the e-values might save a fifth of the commit and the readers' bytes, by our estimate, and costs as much in decoding.
