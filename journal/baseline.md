# The baseline: v0.1.0

Commit `a158f8e4a6fd06963daad2501101c48995e63151`, the first on which the main job ran end to end. Later speed is measured against it with `demo --json`.

It already stops waiting by content. We designed that rule before the first window ran, and saw no reason to write a fixed wait only to
have something slower to beat; the fixed wait is compared in `lab/stopping`. Its grace was 0.7 s.

One run of each, on a shared 32-core virtual machine under other load (load average 15 to 30), with five aggregator processes.

| `quorvet demo --json` with | mean FDP | clear faults found | deferred | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `--windows 200 --window 200ms --attack flood` | 0.17% | 2,193 of 2,193 | 0 | 65 ms | 128 ms |
| the same, `hide` | 0.14% | 2,193 of 2,193 | 0 | 63 ms | 134 ms |
| the same, `withhold` | 0.11% | 2,207 of 2,207 | 0 | 709 ms | 731 ms |
| the same, `mixed` | 0.13% | 2,207 of 2,207 | 0 | 708 ms | 732 ms |
| `--windows 50 --kill leader` (10 kills between close and commit) | 0.64% | 750 of 750 | 0 | 708 ms | 732 ms |
| `--lines 2000000 --collectors 12000 --window 10s --source p-values --windows 8 --readers 40 --aggregator-cores 2` | 0.22% | 6,970 of 6,970 | 0 | 722 ms | 751 ms |

The demo had 60 collectors by default then; pass `--collectors 60` to compare. No replica's bytes differed from another's in any run. At full size the five aggregators used 6.2 core-seconds a window, and at most
561 MiB each. Pinned to two cores, the built demo showed its first alerts 5.3 s after it started.
