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

The queue is 11,000 core-seconds, so that is now the limit. `aggregator/anchors` is about 3,000 of them, mostly in the collector's test, and `audit/trial` 1,400. A cheaper collector will shorten both.

No test was moved to simulated time. The two fault tests that once failed with no proven cause still have none: the drill failed again here on a starved machine, and passed on cores of its own.

## When it had grown to 870 s

A quiet run took 869 s. Its cores were taken as follows, so even a perfect order would have needed about 775 s.

| part | core-seconds |
| --- | --- |
| The first 56 s, which compile | 1,800 |
| The pool of the tests in real time: 14 cores for 444 s, of which they use about half | 6,200 |
| Chaos: 4 cores for 289 s | 1,150 |
| The README's command, installs, lint and benchmarks | 1,630 |
| The queue, with what its lanes leave idle: 8,880 plain, and 4,650 under the race detector | 14,100 |

The rest was a tail. The race detector's jobs came last, and some took over three minutes.

| change | gain, on one core of a busy machine |
| --- | --- |
| Lengthy tests are queued before quick ones, in smaller jobs, and the benchmarks start at once | It should end that tail. Not timed. |
| The leader's step visits parked windows only when one can have a turn, and prunes them only for a new head. A missed window is found without a search. | With the next row, the longest backlog took 221 to 281 core-seconds in seven runs, in place of 544 and 594 in two. This part was 66% of its profile. |
| A collector does not reread all its pending reports for each new one | From 5.3% of the old profile to 4.5% of the new, which is half as long. |
| An aggregator's sweep keeps its windows in order | From 16% of a simulated move's profile to 7%. Side by side, that test took 40, 39 and 50 core-seconds in place of 46, 54 and 64. |
| The race detector does not sleep a second at each exit | It has about 270 jobs, and more processes. Not timed. |

The cheaper backlog test [found a bug](bugs/parked-list-ends-as-a-committee-returns.md).

The README's command had grown to 371 s on two cores of a busy machine, after a build of the program that took 155 s from an empty cache. With 82 more tests behind the tag, it took 349 s after 131. Each is one run, and the machine's load varied. Over half is compiling, vetting and linking 96 test programs.

**Not kept.** `checkptr` for our own packages alone crashes in a library's generic code, which is then compiled with the check and without its exemption. `GOGC=100` under the race detector gained nothing.

**What stands in the way.** The other profiles are flat. Half of the race detector's time is its own. The trial's 1,500 core-seconds are mostly the collector's test, and the rest is CSV. Simulated clusters spend 22% on handshakes, and 11% on stepping every open window whenever the newest needs it.
The largest waste is the idle half of the pool, which is the price of cores of their own.

## The tests in real time go first

CI refused 4e807e19. Four tests in real time failed, in a run that took 1,235 s where the last had taken 1,021. Two runs on the developers' machine had failed likewise, one while its host took 39% of the processor time.

That host takes nothing while 8 of 32 cores are busy, 0.4% with 16, and 9% with all, in one sample each. So cores of their own did not shield those tests from the queue beside them. Benchmarks and installs also shared their disk.

The first guess was that the drills had become heavier. They had not: `TestAnUpgradeLosesNothing` took 1.3 cores, and 1.6 on b84e5594. With less, its collectors skip windows, as they should, and its fault is then missing from those.

They now run first, in two rounds on 28 cores, beside only the queue's longest job. No test was changed for that.
One round was tried first. Beside other work, with the host taking about a third of the processor time, five of them still failed. Two rounds halve what they need at once, and cost about 7 minutes.

An idle machine is no full cure. In the first run with two rounds, the host took a third of the time of cores that mostly slept, and a tenth of those that were busy. So a core seems to wait for the host whenever it wakes. One sleep in a hundred ended 9 ms late, and the drills passed all the same.

Two of the four failures were also faults of their tests: [one](bugs/real-targets-test-on-a-starved-machine.md) counted probes by when their results came, and the other's outage lay at the very length that pages again.

## A second look

The jobs were listed before and after the moves to `audit/`. Every test in the tree is in a job, once for each build. The ten names that are gone are nine known issues, which were fixed or renamed, and one renamed test.
The speed-ups in `uplink`, `reports` and `window` were read for a changed decision, and none was found. The fix of [parked lists](bugs/parked-list-ends-as-a-committee-returns.md) holds on real processes. Reading the release's tests led to [a wrong answer](bugs/late-row-hides-a-fault.md).
