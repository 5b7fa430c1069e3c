# Calm series doze

**Problem.** The test was over half of a fed collector's processor time: 57% at polls of 10 s, and 54% at 1 s with the taking of samples. Nearly all of it found a p-value of 1.
Profiles were flat. Cachegrind showed why: one test of one sample ran about 13,000 instructions, and missed the instruction cache 860 times. No function but packing had a tenth of them.

**The roofline.** For 17,500 series, a window must read each sample once (2.8 MB at a poll a second) and change two cache lines of each series (2.2 MB). At 5 GB/s from cold memory that is 1 ms, or 0.01% of a core.
Each write also touches a stream and a binding for each sample, which is 3.2 MB, or 0.06% at a write a second. So instructions are the limit, and not memory.

## Options

| option | result |
| --- | --- |
| Profile-guided optimisation | 7 to 22% off the close in two noisy pairs, and 30 s more for each clean build. Not kept. |
| Tune the test, and keep every bit | Kept, and small: see below. |
| A second, straight-line test for calm series, with the same bits | Not built. It is the whole test's logic a second time. |
| A light test on the unpacked series | Not built. Unpacking and packing alone cost more than a doze does. |
| A dense row, with a band that the full test draws | Kept. |

A doze keeps what the samples teach in every window: the level, the anchor, the noise and the times. It calls the full test's own functions for that, on a stand-in series. Its verdict comes from the same code too.
A window outside the band takes the full test with all its samples. The counts and the tests of rare errors are then given the skipped windows one by one, so they hold what they would have.
Where the noise is larger than the tolerance, the row also keeps the last 15 values' rungs, so no run is cut short. The daily cycle, the range and the home are learnt in one step of up to four minutes, as they are at slow polls.

Series that teach the tails stay awake. That is all of them until a metric has a million samples, and then about 400. So a small or young collector is as it was, bit for bit.

## What each change gained

These are milliseconds a window for 3,500 uneven lines, on a virtual machine whose load was 30 to 150. Each pair ran within a minute, and a tenth is noise.

| change | before | after | verdicts |
| --- | --- | --- | --- |
| A plain sample goes straight to its window, at polls of 1 s | 14.6 | 6.4 | The same |
| Series are packed straight into their pages, and rows shrink from 72 to 32 bytes, at 10 s | 28.9 | 25.9 | The same |
| A sorting network, chained samples, and less eager work, with the row above, at 1 s | 71.4 | 66.9 | The same |
| Dozing, at 1 s and at 10 s | 66.9, 44.2 | 31.7, 17.6 | See below |
| Siblings that go on alone are not reviewed: 500 modems of 32 channels | 28.1 | 6.7 | The same |

**The same** is by a digest of all p-values and of every saved field, after 20 windows of those lines. The last row has only the package's tests.
On a quiet machine, `go test ./internal/collector/detect -run '^$' -bench 'Plant$' -cpu 1` gave these, in three alternate runs with cold caches:

| poll | before | after |
| --- | --- | --- |
| 1 s | 60, 91, 74 | 34, 36, 35 |
| 1 s, in a storm | 78, 126, 115 | 68, 93, 88 |
| 10 s | It stopped at false alerts: see below | 18, 20, 26 |
| 60 s | 8.5, 9.7, 15.9 | 7.2, 7.0, 8.6 |

## What it changes

The labs' committees are too small to doze. So both builds were made to take turns of nine from 20,000 samples on, and `mayDoze` was false in one.

| run, on a seed that nothing was tuned with | awake | dozing |
| --- | --- | --- |
| `scoreboard --seed 55120 --lines 96 --days 2 --polls 1s,10s,1m --liars none`, 129 rows of polled levels and counters: faults missed, of 1,485 | 157 | 157 |
| False incidents | 132 | 132 |
| Healthy windows that alert, of 108 million, and those after a repair | 211,408 and 249 | 211,447 and 250 |
| Mean delay | 2,393.9 s | 2,394.0 s |
| `lab/detectors drills --seed 38207`: faults found in time, of 18,900 | 18,039 | 18,035 |
| Healthy windows at 1e-3, 1e-5 and 1e-7, of 160 million | 1,025, 1, 0 | 1,025, 1, 0 |
| `calibrate --lines 1000 --windows 400 --seed 55121` | | The same table |

No row of the scoreboard differs in missed faults or false incidents, and each drill meets the same targets. The four faults that are no longer in time are decays of light, which came a window later. That is [fixed](dozing-tested.md).
Faults on the very edge may go either way: on an earlier seed, one row of rare errors missed 7 of 24 when awake, and 8 and then 6 with two early versions of the doze.

That calibration fails for one noise, with or without dozing, and in the build before too: `error-counter` has 3 healthy windows at 1e-12 in 370,000, and about 40 at 1e-7. Its cause is [known now](dozing-tested.md#bursty-totals).

## The whole process

These are of `go run ./lab/probing cost influx --aged --every POLL --beside OLD`, each once, with the build before in brackets. `--aged` starts a collector with mature baselines.
Up to seven collectors shared four cores and closed at one instant, which lengthens every report. The new build also has cheaper parsers, timers and logs.

| feed | % of a core | target | private MiB | ms to the report | in a storm |
| --- | --- | --- | --- | --- | --- |
| Every second | 1.03 (1.94) | 0.55 | 32 (34) | 83 (116) | 48 (83) |
| Every 10 s | 0.63 (1.09) | 0.4 | 33 (35) | 2 (2) | 32 (40) |
| Every 60 s | 0.37 (0.57) | 0.2 | 27 (28) | 19 (9) | 67 (68) |
| 35,000 lines, every second | 10.4 | | 294 | 130 | 859 |

**The targets for processor time and memory are missed.** A collector now forecasts only if over 2,000 tests are due, which is why the report is later at 60 s.
With 7,000 there was no forecast at 10 s either. That took 0.58% and 31 MiB, but the report left after 65 ms on those cores, so it was undone.

## Wrong guesses

- **That a doze could learn the anchor in one step.** It followed a little more of a decay's start, and the drills found some decays 40 s later.
- **That a slow swing could be followed from the level.** That lags, so more first swings looked too quick, and alerted: 29 incidents for 25, on 1,500 new lines. A gauge now stays awake on a trip of its first day.
- **That the level needs no guard.** The full test stops learning noise once a decay is under way. A doze that did not found decays of an hour 110 s later.
- **That fewer instructions for packing were a matter of the algorithm.** Inlined, its loops ran out of registers, and took twice as many.
- **That the benchmark's healthy lines were quiet.** With uneven, noisy traffic, the build before raised two false alerts in an hour and a half. A baseline that went back to a former level took its last window for that level, even if it was a spike. That is fixed, and 1,000 such lines then had none in seven hours, where they had at least four. No count of `scoreboard --quick --seed 70331` changed, in 86 rows of levels and counters.

## What stands in the way

- **A fifth of the series still take the full test**, which is over half of the close. Half of those teach the tails. Fewer teachers would make the tails of a large collector grow more slowly, and no lab is large enough to weigh that.
- **A storm** wakes every faulty series, so it costs nearly what it did.
- **Memory.** A series takes about 370 bytes packed, 136 for its doze, and 216 for its binding, stream and row. Its waiting samples take 175 at a poll a second. That is 15 MiB, beside 11 for a collector of 250 lines.
  So 20 MiB needs baselines of half the precision, and a smaller runtime too.
- **A save** takes about 55 ms in 5 minutes, half of it for compression. It cannot be in proportion to what changed, since every level changes in every window.
