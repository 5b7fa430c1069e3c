# CI from one queue

**Problem.** `.ci/run` took 18 to 27 minutes on 32 cores, and failed when its tests in real time were starved. The README's `go test ./...` took 23 minutes on two. [The earlier entry](ci.md) has the lanes that this replaces.

## The README's command

Of 2,779 tests, the 608 that took over 0.75 s on a busy machine were 92% of the time. Each now begins with `lengthy.Test(t)`, which skips it without the tag `lengthy` or `integration`.
Moving them to tagged files would have parted them from their helpers, and the race detector needs the lengthy tests without those that `integration` adds.

On two pinned cores of a busy machine, with an empty build cache, the demo took 166 s and the tests then 337 s. That is one run.

## What each change gained

| change | gain |
| --- | --- |
| Temporary folders in memory, for simulated tests | One collector's test took 1.1 s in place of 12, since it syncs at each write. That package's plain tests came to 162 core-seconds. Tests in real time still use the disk. |
| One thread in place of four for a simulated cluster's test | A fifth less processor time in one trial |
| A larger `GOGC`, or no `checkptr` under the race detector | Nothing, and about a tenth. Neither was kept. |
| Each test program is compiled once, and some 620 small jobs come from one queue | No package's serial tests are the tail any more. Not timed by itself. |
| Two upgrades side by side, beside the drills | Five take 382 s. Four in a row took 630 s, with their builds. |

The earlier entry turned a queue down, as needing a runner of our own. It is about 80 lines of shell.

## Cores for the tests in real time

| layout | result |
| --- | --- |
| Six cores for the drills, four for chaos and then two upgrades at once, two for all the rest | It was stopped after 16 minutes, beside other work. Two upgrades, the console's demo and a test of Alertmanagers failed. The manual took 802 s in place of 370. |
| **Four for chaos, a pool of 14 for the others, and 14 for the queue** | All passed, in 746 s, beside a demo at full size. The pool was about 44% idle. |

My wrong guess was to size each lane by the processor time that `time` showed for it. That leaves out Chromium and other programs that nobody waits for, and an upgrade that falls behind needs ever more.
Tests that mostly wait have their peaks at different times, so a pool suits them better than a share each. Each lane's cores join the queue when it ends.

The queue is 11,000 core-seconds, so that is now the limit. `aggregator/anchors` is about 3,000 of them, mostly in the collector's test, and `lab/trial` 1,400. A cheaper collector will shorten both.

No test was moved to simulated time. The two fault tests that once failed with no proven cause still have none: the drill failed again here on a starved machine, and passed on cores of its own.
