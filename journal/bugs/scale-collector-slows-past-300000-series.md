# A large collector's cost grew faster than its series

Case: `scale-collector-slows-past-300000-series`. A tester found it on 0.7.0, with 35,000 lines of ten gauges, polled every second.

**How it showed.** Ten gauges took 105% of a core, and eight took 17%. The catalogue that started afresh, which was the stated cause, had been fixed since. The case still showed in one of two runs of ffb12e4d, and a sample still cost half as much again with ten gauges as with five.

**Causes,** by `perf` and `GODEBUG=gctrace=1`:

- **The collector's own stalls looked like trains of polls.** A sample with no stamp was dated once it had the lock. After a save or a close, the next poll seemed to come too soon. Every series then got a record of its train, was unpacked for each sample, and could be blind while it was young.
- **Garbage was collected ever more often.** From 64 to 256 MiB, the heap's room for garbage stayed at 10 MiB. So the number of collections grew with the series, and so did the time of each. They took a third of the processor time.
- **Most of that garbage** was from pairing each line's series with their anchors, several times a window during the warm-up.

**Fix.** A write is dated as it arrives, and `Ready` takes no lock. The room holds a window's garbage, up to the usual 15%, in place of the rule for a strained collector. Pairings reuse their memory.

These are the case's µs a sample in its 20th to 50th second, on a quiet machine of 32 cores. The first two rows ran in turn, and the last ran later.

| gauges, of 35,000 lines | 5 | 8 | 10 | 16 | 28 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.9, 0.9, 0.8 | 1.0, 1.4, 1.1 | 1.2, 1.3, 1.3 | | |
| After | 0.7, 0.7, 0.7 | 0.8, 0.7, 0.7 | 0.7, 0.8, 0.7 | | |
| After, later | 0.6, 0.6, 0.6 | | 0.6, 0.5, 0.6 | 0.6, 0.6, 0.6 | 1.0, 0.7, 0.5 |
| Its most MiB | 236 | | 397 | 765 | 1,400 |

The three changes were not timed apart. With ten gauges, memory fell from 503 to 544 MiB to 407 to 417.

**Tests.** `TestAWriteThatWaitsForATestIsCountedAndDatedByItsArrival`, `TestALargerCollectorCollectsGarbageNoMoreOften`. Each fails without its fix.

**Cost.** A large collector that makes much garbage keeps up to 15% of its heap for it. Starved, beside two others on one core, one of 35,000 lines took 285 MiB against 248. No format changed.

## What is left

- **One write can bring about 490,000 new series.** The rest of it gets 400, by the budget that bounds a write's work, and the next write brings them. The runs of 16 and 28 gauges in the last two rows passed over that answer.
- **A save holds the lock,** for about 7 µs a series on a busy machine. Near a million series that is several seconds, so writes wait, and a report can. Nearly two fifths of it is gob, for the bindings.
- **A million series at polls of 1 s need a core of their own.** On a loaded machine, such a collector without the fixes to garbage fell behind.
- **The relay** has a fixed 15% for garbage, so it lacks the second cause. It was not measured.

## The memory of 35,000 lines

It was half as much again as 0.6.0's, and [had been brought down](../feeds-that-fall-behind.md#memory-and-the-time-to-a-report) without a run beside that release. These are private MiB, with the most in brackets, each one run of `probing cost influx --lines 35000 --warm-up 11m --measure 3m`:

| | 0.6.0 | ffb12e4d | now |
| --- | --- | --- | --- |
| All three, starved on one core for most of the run | 231 (282) | 248 (305) | 285 (319) |
| Two, on two busy cores | | 241 (305) | 242 (307) |

So it is about 5% over 0.6.0's, and nothing here lowered it. A storm, which wakes every series and is forecast, took the live heap to over 400 MB in both of the newer builds.
