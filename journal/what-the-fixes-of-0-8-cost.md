# What the fixes of 0.8 cost

This compares 162cce8b, which is 0.7.0, with 8ae221ab. The 101 commits between them include b0b2f29c, which is earlier work, so its cost is counted too.
Fixes that came after 8ae221ab are not measured.

Each part had a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, which ran nothing else. Its host was shared. Go was 1.26.8.
The commits ran in turn, three times each, with no warm-up. The tables give the runs in order.

## Conclusion

- A plant that is polled every 10 s takes 8% longer, or 1.2 ms a window for 3,500 lines. It is the only timing in which every new run was slower than every old one.
- A fed window makes 15,157 allocations, against 4,649: three more a line. It allocates a fifth more bytes, and was no slower.
- The tracker's medians are 1 to 22% higher. The ranges overlap, so three runs do not settle it.
- At full size, both commits found every clear fault and deferred no window. The latencies show no difference that the host's noise does not cover.

## The collector and the tracker

    go test -c -o . ./internal/collector/detect ./internal/collector ./internal/model/incident
    taskset -c CORES ./BINARY.test -test.run '^$' -test.bench PATTERN -test.benchtime ROUNDS -test.benchmem

These seven ran at once, each on four cores of its own. So they shared caches and memory.

| binary | pattern | rounds |
| --- | --- | --- |
| `detect` | `^BenchmarkWindow$` | 500x |
| `detect` | `^BenchmarkPlant$/poll=1s/storm=false` | 40x |
| `detect` | `^BenchmarkPlant$/poll=1s/storm=true` | 40x |
| `detect` | `^BenchmarkPlant$/poll=10s` | 40x |
| `collector` | `^BenchmarkAFedWindow$` | 100x |
| `incident` | `^BenchmarkStorm$/^(first\|next)$` | 5x |
| `incident` | `^BenchmarkAWindowWithLinesOff$` | 30x |

| benchmark | 162cce8b | 8ae221ab | ratio of medians |
| --- | --- | --- | --- |
| `Window`, ns a sample | 162, 150, 151 | 165, 123, 141 | 0.93 |
| `Plant`, polls of 1 s, ms | 36.2, 28.8, 30.0 | 28.7, 29.7, 37.3 | 0.99 |
| `Plant`, polls of 1 s in a storm, ms | 70.6, 61.4, 59.6 | 64.4, 63.2, 84.8 | 1.05 |
| `Plant`, polls of 10 s, ms | 14.9, 15.6, 15.3 | 16.5, 16.0, 17.0 | 1.08 |
| `Plant`, polls of 10 s, bytes held a series | 897, 897, 897 | 879, 879, 879 | 0.98 |
| `AFedWindow`, ms | 99.4, 89.5, 80.1 | 80.3, 86.2, 87.3 | 0.96 |
| `AFedWindow`, allocations | 4,649, 4,649, 4,649 | 15,157, 15,157, 15,156 | 3.26 |
| `AFedWindow`, MB allocated | 1.28, 1.28, 1.28 | 1.54, 1.54, 1.54 | 1.20 |
| The tracker's `Storm/first`, ms | 319, 238, 271 | 352, 273, 301 | 1.11 |
| The tracker's `Storm/next`, ms | 14.1, 14.2, 13.9 | 17.6, 13.7, 17.2 | 1.22 |
| `AWindowWithLinesOff/0`, ms | 3.90, 3.80, 3.10 | 5.09, 4.44, 2.94 | 1.17 |
| `AWindowWithLinesOff/100000`, ms | 9.36, 9.44, 9.22 | 9.44, 9.41, 10.95 | 1.01 |

`BenchmarkFibre`, the relay's `BenchmarkTake` and `BenchmarkAWindowWithAPowerCutAndAPolicy` are not in 0.7.0, so they were not run.
A first attempt ran the benchmarks one after another, with more rounds. All six of its runs reached a limit of 140 s, and gave no figures.

## A window at full size

    CGO_ENABLED=0 go build -o quorvet ./cmd/quorvet
    ./quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 10s --source p-values --aggregator-cores 2 --windows 8 \
      --storm-every 4 --storm-share 1 --storm-varied --kill leader --kill-every 5 --seed 8201

| | 162cce8b | 8ae221ab |
| --- | --- | --- |
| Deferred windows | 0, 0, 0 | 0, 0, 0 |
| Clear faults unfound | 0, 0, 0 | 0, 0, 0 |
| Clear faults planted | 80,797, 80,928, 85,665 | 80,549, 73,884, 73,853 |
| Mean FDP, % | 0.09, 0.09, 0.08 | 0.05, 0.06, 0.13 |
| Conflicts | 0, 0, 0 | 0, 0, 0 |
| Late alerts | 2, 2, 6 | 0, 17, 2 |
| Latency p50, ms | 97, 156, 99 | 96, 157, 101 |
| Latency p99, which is also the worst, ms | 410, 589, 248 | 341, 733, 331 |
| The two storms' latencies, ms | 410 and 399, 589 and 420, 248 and 176 | 164 and 193, 226 and 733, 193 and 331 |
| The window in which the leader was killed, p99, ms | 331, 145, killed after the commit | 341, 733, 331 |
| Aggregators' core-seconds a window | 4.34, 5.12, 5.11 | 3.92, 5.49, 4.29 |
| Most memory of an aggregator, MiB | 457, 472, 477 | 454, 489, 495 |
| Seconds that the machine's cores waited for the host's | 7, 194, 236 | 3, 611, 2 |

The host was busy in three of the six runs, as the last row shows. The slowest run of all, at 733 ms, waited most.
The runs also differ in their faults, and in whether the kill met a storm, since each began at another window's number.
With eight windows a run, a p99 is just the worst window. So these runs could show a large cost, but not one of a tenth.
