# Long outages and shorter waits, tested

A second reading of [outages of any length](outages-of-any-length.md) and [shorter waits](shorter-waits.md).

## The two rules for stopping, together

They may cost 1% of the weak faults that waiting for quiet finds, under any attack. `lab/stopping` now plays the window before too, so it has both rules.
All cells are at full size, with 6 to 12 windows each. The table has the worst cell's loss.

| liars | cap of 1.75 | 2 | 2.25 |
| --- | --- | --- | --- |
| First, last, never or `linger` (seeds 901 and 902) | 0.54% | | |
| Hide, at seven timings (903) | 0.46% | | |
| Flood just after the cap, in a rush of 40 ms (903) | 1.4% | 1.1% | 0.6% |
| The same in a rush of 100 ms (904) | 2.4% | | 0.75% |

The faults that go are mostly those that the liars' own floods had pushed over the line. The allowance makes no such exception, so the cap is now 2.25.

The rule for punctual seats has a worst case of its own. Liars are tardy in one window, at most four to a committee, and flood just after the honest in the next (seed 905).
That cost 0.58% with 5% of the seats, 0.84% with 7%, and 1.13% with a tenth. So an owner now skips the unpunctual only if they are at most a fourteenth of its seats.

With both changes, the worst of 66 cells on an unused seed lost 0.41%:
`go run ./lab/stopping --seed 906 --windows 6 --stragglers 0.00001,0.001,0.01 --dead 0.02 --trip 20ms`, with `--rush 40ms` and `100ms`.
The timed floods above were edits of its table of timings. They are a search, and no proof.

**This gives back nearly all of the cap's gain under `linger`.** With 0.1% stragglers the wait is 196 ms, as under quiet alone. At 1.75 it was 152 ms.
Liars still choose a moment between the honest rush and quiet, as they did before.

Real processes, before these changes, gave this `weak_kept` in one run each on busy cores. The builds met different windows, so a difference of half a point may be noise.
`demo --lines 100000 --collectors 630 --per-line 21 --faults 1000 --windows 30 --source p-values --seed 4411 --stragglers 0.001`:

| | `linger` | `early` | `tardy` | `hide`, 1% stragglers |
| --- | --- | --- | --- | --- |
| 0.6.0 | 97.0% | 99.0% | 99.6% | 97.4% |
| Cap of 1.75 | 96.7% | 99.0% | 100.0% | 96.9% |

## Found and fixed

| bug | fix | test |
| --- | --- | --- |
| On a nearly full disk, a collector dropped its whole archive. That lost the first hour of a day's outage, and half of a storm, both of which 0.6.0 kept. | The newest 32 MiB of the archive always stay. | `TestANearlyFullDiskStillKeepsADayOrAStorm` |
| If a list's first byte rotted in the archive, its reports came back on the list before. | They come back with no list. | `TestADamagedArchiveGivesNoWrongReport` |
| Once every other voter had stood aside, a leader that dropped large packets kept the lead for a minute, and deferred windows. | That minute ends with the leader's first prompt set. | `TestALeaderThatTurnsDeafGoesThoughAllHaveHadTheirTurn` |

We did not simply shorten the minute. A first storm that is slow for every leader would then never be finished.
`audit simulate --seed 7200013 --acts grey-leader --with none` deferred 2 windows, and now none.

The limit's test never compared its two worlds, and lost a report of a few bytes with nothing else in the archive. It now fills the archive, and checks that both worlds leave the same files.

## Beside a dead committee

By reading: nothing expires until its windows pass the retention, and those are then kept for a retention from their end. So a voter can store twice the retention, where it was a day more.
The alerts on filling disks announce that, but not its cause. With the default, which keeps everything, nothing changes.
A period's report used to be final within 8,730 windows. It now waits for the replacement or the retention, and in return those faults are not lost.

## What held

- The window package's tests pass under the race detector. So did five real voters that were killed in a storm on 10,000 of 20,000 lines.
- An hour of `audit simulate --seed 9910001 --acts grey-leader,outage,committee,backlog --with edits` broke no promise.
- Not tried on real processes: an outage of over a day, and lines that are retired during a cut.
