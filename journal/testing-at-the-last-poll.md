# A line is tested at its last poll

**Problem.** With 30 real collectors to a core, [nine tenths of a calm set's 2.3 s](real-fleet.md#on-120-machines-of-3-cores) was their wait for it. The target is 0.5 s.

    quorvet demo --real --lines 5000 --collectors 30 --per-line 21 --window 10s --polls 5 --liars 0 --hung 0 --bad-uplinks 0 --lagging 0 --faults 5 --aggregators 1 --readers 1

The collectors were moved to one core, and the rest ran on another. That is 105,000 lines to a core, as in the real fleet. The machine was shared, with a load of 60 to 130 on its 32 cores, so the builds ran side by side and only their ratios count.

## Where the time goes

These are ms of processor time a window for 3,500 lines, by `perf` over three windows, eight minutes after the start. A window's last write comes 0.4 to 0.5 s before its close.

| work | before: ahead of the close | in the second after it | later | now: ahead | in that second | later |
| --- | --- | --- | --- | --- | --- | --- |
| The test, as a forecast | 0 | 0 | 0 | 11.3 | 13.8 | 0 |
| The test at the close, with the ports' gauges | 0 | 23.3 | 0 | 0 | 1.8 | 0 |
| Making and sending the report, and its reasons | 0 | 1.1 | 0.3 | 0.2 | 0.9 | 0.3 |
| Writes and their log | 2.8 | 0.4 | 10.4 | 2.7 | 0.6 | 10.8 |
| Go's monitor thread | 0.1 | 2.0 | 1.4 | 1.0 | 0.9 | 1.6 |
| Garbage collection | 0 | 0.6 | 2.1 | 0 | 0.3 | 1.8 |
| Learning, anchors and graphs | 0 | 0 | 10.3 | 0 | 0 | 14.5 |

**So the close was the test,** and the core was idle from the last write until then. A collector that was polled four times a window or more made no forecast, since each poll would have voided it.

**The limit.** No verdict can be had before a line's last sample. From then on the core needs 30 times 26 ms, for that write and the test. Less the 0.45 s before the close, that is 0.33 s.

## Options

| option | result |
| --- | --- |
| Forecast all lines at fixed times, as 0.6.0 did | Not tried again. Each poll voids it, so lines are tested several times. |
| Forecast a line once no more of its samples are due | Kept. |
| Judge that by stamps alone | A feed that is late or sends in batches never reaches the window's end, and would lose its forecasts. So a series is also complete once its untested samples span a window. |
| Look at every line in each of the four forecasts | That took 2.7 ms a window before any line was complete. A sample of one line in 31 now decides whether to look, which takes 0.2. |
| Forecast in slices, to let writes in | Not built: each slice passes over all samples. A forecast instead gives the writes that it has held up as much time again, before the close. |
| Profile-guided optimisation | Three pairs, of 20, 20 and 17 ms against 24, 19 and 27, showed no gain through the noise. |
| Prove from a bound that a line will not be reported | Not built. It would be another copy of the test. |

Three smaller changes came with it:

- **A state's last words are remembered.** To work out the code of `online` took 4.4 ms for each write of 3,500 states, just before the close. It now takes 0.15.
- **Learning begins 2 s after the close,** and not 1 s. With states and light, it took 5 to 8 ms of the second in which others still tested. This was not timed alone.
- **`ClearFault` words no error for a blind line.** That was what had tripled `BenchmarkAFedWindow`'s allocations. They fell from 15,157 to 2,542, with the room for a window's notable lines, against 4,649 in 0.7.0.

## The result

Each row is one pair, side by side. The last two swapped cores.

| polls a window; windows | ms to the set before: median, worst | now | % of a core before | now |
| --- | --- | --- | --- | --- |
| 5; 30, without the word codes and the later learning | 817, 1,026 | 465, 881 | 0.55 | 0.59 |
| 10; 18, at a load of about 120 | 1,642, 4,561 | 1,357, 3,040 | 1.00 | 1.06 |
| 5; 18 | 1,044, 2,016 | 643, 1,533 | 0.59 | 0.66 |

In one run of `probing cost influx --aged --warm-up 3m --measure 1m`, on busy cores, a report left after a median of 12 ms, against 156. In a storm it was 75 ms against 63, and at worst 322 against 80.

Each pair found the same faults, with no false alert.

**Verdicts.** Both builds were fed 300 windows of 3,500 lines with faults and states, at 10, 5 and 1 polls a window, on new seeds. The old one only closed, and the new one was forecast after each of the last three seconds. All 3,150,000 p-values had the same bits.
The tails now learn in the order of the slots, since their counts can be rounded once they have been halved. No test runs for that long. `TestForecastsOfAMessyFeedChangeNoVerdictAndNoBaseline` guards the rest, and passed on 150 seeds. `TestALineIsTestedOnceAndBeforeTheClose` counts the tests under nine kinds of feed.

**Cost.** A collector took 6% to 12% more processor time in those pairs, and 16% more in that run. There it had 42 MiB against 37, since a forecast is a second copy of its series.

## Wrong guesses

- **That garbage collection and the report's own making were much of the close.** Together they were under 2 ms.
- **That the fixes of 0.8 had made `BenchmarkPlant` 8% slower at polls of 10 s.** Twelve runs each, four at a time and in turn on a quiet machine, gave 15.8 to 19.0 ms for 0.7.0 and 15.6 to 17.9 now. Both medians were 16.5.

## What stands in the way

- **The test itself.** It takes 2 to 3 µs a series, and no function has over 7% of that. A forecast gains at most the time from the last write to the close. So the real fleet's 2.3 s will not become 0.5. It has not been run again.
- **The real fleet's series seldom doze.** With seven metrics of about 1,200 series each, a quarter to a third of them teach the tails, and a missed poll wakes a series. After 400 windows the test still took two thirds of its first cost. Fewer teachers would change verdicts.
- **So 0.5 s needs** fewer collectors to a core, a poller whose last poll comes earlier, or `init --lag`. A lag moves the close, and brings no alert sooner.
- A collector with over 25,000 full tests a window, polled often, still tests at its close, to save the copy.
