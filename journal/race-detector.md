# The race detector in CI

It was once added and taken out again, because the window's tests died of a segmentation fault in a timer of a `testing/synctest` bubble.

**Cause.** It is in Go 1.26's runtime. Ordinary timers run under a race context of their processor. All timers of a bubble share one
(`unlockAndRun` in `runtime/time.go`). A goroutine that receives from a timer which is already due runs that timer itself, so two threads can use that context at once.
[Go's issue 78156](https://github.com/golang/go/issues/78156) looks like the same.

Eight goroutines in one bubble that each do `<-time.After(0)` 20,000 times show it, with no code of ours:

| `GOMAXPROCS` | runs that crashed or failed |
| --- | --- |
| 4 | 20 of 20 |
| 1 | 0 of 20 |

**Chosen.** CI runs each package with `GOMAXPROCS=1`. The detector goes by what orders two accesses, not by whether they overlapped, so one core finds races too.

| left out | why |
| --- | --- |
| `listener` | Its tests of the budget take two cores, inside a bubble. The aggregator's simulated clusters run its code. |
| `handover`, `detect`, `suspects`, `raftlog/core` | They mostly compute. The first three passed once, in 1 to 8 minutes each. The last was stopped unfinished. |
| `raftlog` | Its tests run in real time, and the detector's slowness upsets them. One run of four failed: a compaction met a test's corrupt block before the test did. The simulated clusters run its code too. |

No run has reported a data race, nor did an hour of `audit simulate` that was built with `-race`.
