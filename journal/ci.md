# CI side by side

**Problem.** `.ci/run` took 30 to 35 minutes on 32 cores. Its steps followed one another, and most had one long serial part: simulated clusters ran one at a time, and the manual's six minutes of waiting came last.

All plain and integration tests in one `go test` took 389 s, and 4,900 core-seconds. So the work fits in under 10 minutes, and only the order was wrong.

| option | why not, or what it gave |
| --- | --- |
| One queue of single tests, longest first | It needs a runner of our own, and would no longer call the README's command. |
| Fixed cores for each step | The tests in real time mostly wait, so their cores would be idle. |
| `nice` inside `simcluster.Run` | On two cores a package could then starve past Go's limit of 10 minutes. |
| **`t.Parallel` in `simcluster.Run`** | With 8 at a time, `audit/simcluster` took 27 s in place of 108, and `internal/aggregator` 33 s in place of 177. |
| **Seven lanes** | Four that mostly compute run at `nice 10`, on three quarters of the cores. The tests in real time may use all of them. |

A failed step stops no other, so one run shows every failure. Under 16 cores the lanes follow one another.

Left alone, `go test ./...` runs a process for each core in each of as many packages. Beside other work that gave a load of 490, and starved the tests in real time. CI now bounds both numbers.
The window's tests took ten minutes under the race detector, on their one core, so they are dealt to several processes.
On two cores with an empty build cache, `go test ./...` took 770 s.

Running each benchmark once found two that had rotted: the incidents' cost, and the history of a year.

**A wrong guess.** A search for callers of `simcluster.Run` missed `audit/simulate`, which passes it as a value and had called `t.Parallel` itself.

## Tests that fail now and then

A commit that had passed once failed its next run, so one pass shows little. Each plain test was then rerun by itself on a busy machine, the cheapest most often.
That came to about 180,000 runs. Of 1,902 tests, some 1,600 ran at least 20 times. The slowest simulated clusters ran only a few times.

| test | failed | cause |
| --- | --- | --- |
| Four that damage a table just after a flush | 1 in 8, and 1 in 35 | The test: a compaction replaced the table first. With a pause of 20 ms there, 9 of 15 runs failed, and none once compactions were held. |
| An empty disk rejoins after its seeds have left | 1 in 37 | [The product](bugs/removal-known-only-to-the-leader.md) |
| A fault begins while a line is relearnt | 1 in 12 | The product: a first alert counted as a relapse. |
| A third owner has just restarted | 1 in 20 | The product: a request was dropped during a detour. |

Three of the four causes were in the product, so loosening those tests would have hidden bugs.

The drills have windows of 200 ms in real time, and fail if they are starved. `nice` does not protect them from another terminal's work, since Linux first shares the cores among terminals.

## A drill that failed once

`TestARunningClusterIsGivenRegionsAndLosesNoFault` failed in a run that took 900 s, where the one before took 740 s. At about a move's activation, one committee was blind for one window of 200 ms, whose set took 522 ms.
Four of its five reports were made within 43 ms of the close, and the fifth after 2 s. The two faults that the set lacked came as late alerts.

| guess | trial | result |
| --- | --- | --- |
| An owner stalled | 61 pauses of a random aggregator, of 0.25 to 0.5 s, in three runs | No window was late |
| The disk stalled | The file system was frozen four times for 2 s, in three runs | No window was late |
| A write hung in the middle of a collector's save | A pipe in place of the file | The save held the lock that reports need |

A frozen file system stops a save when it opens its file, before it takes the lock. A kernel that throttles writers stops it later.
The failure came at about the time of the drill's sixth save, and a report takes the lock once more after the drill has timed it. So the third guess fits, though it is not proven to be what happened.

A save now copies under the lock and writes without it (`TestASaveThatHangsInAWriteHoldsUpNoReport`). That costs the compressed file's size in memory, for a moment.

The drill later failed so again, at a load of about 120 on 32 cores. A committee's reports were made 4, 15, 25, 1,121 and 1,173 ms after the close, and the leader had only 6 of all 20 after 1 s.
All of a drill's collectors share one process, so that process seems to have stood still from about 25 ms on. The drill timed a report when it was made, though its rule is about when it is sent.
Timing it at the collector's next write was turned down by a second reader, since that would excuse a collector that holds its report back.
So the drill adds only the time before that write in which a heartbeat shows that the whole process stood still. Its limits are the same. That fits both failures, but neither could be repeated.

## Its length

The whole had grown to over 12 minutes. Its longest parts were `internal/collector` under the race detector, and the integration tests of `aggregator/anchors`, at over 10 minutes each.
The first is now dealt to several processes, and ends after 8 minutes. The second got a higher priority, which gained nothing that could be seen: the next run took 787 s, beside other work.

## The drills go first

Six of the admin package's drills failed in one CI run, and ten beside other work, all with reports that were late: some by seconds. They began together with every other lane's compiling.
The whole package passed on a half-idle machine. Five of the drills were then run on that build and on 285c6a2c side by side, during the later part of a CI run.
Both passed with no late report, in 301 and 292 core-seconds. So starvation is the likely cause, though it was not caught in the act.

The drills now run before the other lanes start. No test changed, and CI takes about four minutes longer.
