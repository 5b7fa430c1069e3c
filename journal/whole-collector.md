# The collector's process, apart from its test

## The problem

A collector of 3,500 lines should take 0.55, 0.4 and 0.2% of a core at polls of 1, 10 and 60 s, and 20 MiB. It took about 2.1, 1.3 and 0.7%, and 32 MiB.
Half of that was not the test: HTTP, parsing, the sample log, garbage collection and the runtime's own wake-ups. This entry is about that half.

All figures are from three cores of a shared virtual machine. Its speed changed by a factor of two with its other load, so builds ran side by side on one feed (`cost --beside`), and only a row's figures compare. Each is one run, unless it says otherwise.

## The roofline

| what no collector can avoid, each second | % of a core | how it was measured |
| --- | --- | --- |
| Taking one write by HTTP, and looking at none of it | 0.04 | `cost influx --floor`, at polls of 1 s and of 10 s |
| Writing 5.6 kB over old blocks, and syncing it | 0.02 | A loop of only that, by the thread's own clock |
| One collection of garbage in two minutes, which Go forces | 0.01 | About 10 ms each |
| Expanding remote write's Snappy, at polls of 1 s | 0.1 | A profile, on a busy machine |

So about 0.07% is fixed, whatever the polls' pace, as long as some write comes each second. Between writes, other programs empty the processor's caches. Each sample then fetches some 250 bytes from memory, of its series, its route and its row.

## Each change

| change | before | after | how it was measured |
| --- | --- | --- | --- |
| A timer slack of 1 ms, one thread while under a tenth of a core, and one tick for the checks of the clock | 1.89%, 1.26%, 3.20% | 1.71%, 1.14%, 2.84% | Influx at 1 s and 10 s, and Kafka. Wake-ups fell by half. |
| The log encodes samples as they come, in place of a queue of 48 bytes each. Keys are hashed by `maphash`, and eight bytes at a time. | 336, 360 ns a sample | 277, 269 | `BenchmarkANoisyWrite`, in turn |
| A known series of remote write is read from its end, so its labels are only hashed | 73, 70 ns | 38, 43 | `BenchmarkParse` |
| Plain samples are taken and logged in runs, with the encoder's state in registers | 191, 166, 212 ns | 109, 110, 181 | `BenchmarkANoisyWrite`, in turn |
| A row of Influx fills its samples at once | 57, 57 ns | 50, 51 | `BenchmarkParse`. With cold caches the gain was within the noise. |
| The log's frames are packed by a Huffman code | 4.43, 4.79 GB a day | 3.73, 4.09 | Influx and remote write, in a young collector. It costs about 0.01% of a core. |
| Kafka keeps each series' pace in a dense table, with times as integers | 2.78%, 48 MiB | 2.22%, 43 MiB | That includes the next row. Sifting fell from a fifth of a profile to 6%. |
| The compressor of the saved assignment is not kept | | 1.3 MB less | Heap profiles |
| Kafka's fetches pause for up to a second, and for less as the close nears | up to 200 a window | about 15 | By count, for records that trickle. The lab's come in one burst a second. |

## Tried, and not kept

| what | outcome |
| --- | --- |
| A slack of 4 ms | It saved ten wake-ups a second, and 0.03, 0 and 0.07 points. But it delays each report and each ping by up to 3 ms more. |
| That slack for Go's monitor thread alone | The monitor starts threads too, and they inherit it. Two or three more had it within seconds. |
| Series and routes in slabs of 256 | 1.61% and 31.4 MiB, against 1.58% and 30.7 without. At 35,000 lines they may have helped, but the builds' saves fell differently. |
| Writing over the blocks of an old file, with `fdatasync` or `O_DIRECT` | In a loop of only that, a write took 205 and 211 µs, against 356 with a new file for each window. That is 0.015 points, and would need a mark that tells old frames from new. Not built. |
| Comparing a series' bytes with the last write's, in place of a hash | Not built. The hash takes about 6 ns a sample, and the old bytes would be one more miss of the cache. |

## Wrong guesses

- **That xxHash is quick for labels.** It took a third of remote write's parsing, since a call has a fixed cost that short text does not repay. The runtime's own hash also has a secret seed.
- **That instructions were the cost.** A first rewrite of the scanner, for fewer of them, gained nothing that could be measured. What helped was to store less, and to keep a loop's state out of memory.
- **That a longer pause between fetches changes nothing.** It raised each series' usual delay, so a poll passed for fresh after its successor was due. `TestErrorsThatWereCountedWhileTheStreamWasBehindDoNotPage` found that. The pause no longer counts.
- **That a report leaves when it is queued.** With one thread it waited for the reasons to be kept, so the window's goroutine now yields. The lab had timed only the test. It now times the first bytes on the wire.

## The result

This has the test's own savings too. Each collector began with mature baselines (`costs --aged --warm-up 6m`). The three cores were over four fifths busy with other runs.
An earlier run of three minutes, on a nearly equal build and less busy cores, gave 0.91%, 0.48% and 0.27% by Influx, and 1.48% from Kafka.

| feed | % of a core | target | private MiB | GB a day |
| --- | --- | --- | --- | --- |
| Influx, remote write and OTLP, every second | 1.13, 1.44, 1.33 | 0.55 | 32 to 33 | 3.4, 3.9, 3.8 |
| Influx, every 10 s | 0.64 | 0.4 | 31 | 2.5 |
| Influx, every 60 s | 0.40 | 0.2 | 26 | 1.6 |
| Kafka, every second | 1.84 | 1.5 times Influx | 49 | 1.0 |

This is the same command without `--aged`, so in each collector's twelfth to sixteenth minute, or later at 60 s. It ran on the same busy cores, and a few commits earlier. No run had a false alert, and each found a planted fault.
Each cell has the % of a core, the private MiB and the GB a day. The release has no `--kafka-hash`, so Kafka has no row.

| feed | this build | 0.6.0 | VictoriaMetrics |
| --- | --- | --- | --- |
| Influx | 1.10, 31, 3.1 | 3.14, 32, 35.7 | 5.87, 93, 11.8 |
| Remote write | 1.33, 33, 3.4 | 3.64, 35, 38.8 | 6.46, 99, 13.0 |
| OTLP | 1.25, 32, 3.4 | 3.33, 33, 36.2 | |
| Influx, every 10 s | 1.05, 33, 1.9 | 1.86, 35, 9.8 | 1.57, 80, 4.8 |
| Influx, every 60 s | 0.49, 28, 2.1 | 1.28, 28, 3.3 | 1.25, 71, 1.6 |
| 35,000 lines in one write | 13.9, 358, 21.8 | 70.3, 244, 301 | |
| Its own pings | 1.10, 19, 0.3 | 1.26, 20, 0.3 | |

**Ten times the lines cost 12.7 times the processor time and 11.5 times the memory, which is half as much again as 0.6.0's.** It was 276 MiB in a younger collector, before calm series dozed. [Heap profiles](whole-collector-checked.md#the-memory-of-35000-lines) show where it goes.

The time to a report was taken on an idle machine of 32 cores, in three runs of each feed, one to three minutes after a start. At polls of 1 s the medians of five windows were 23 to 39 ms, and the worst window took 53.
In a storm they were 8 to 50 ms, and the worst took 82. That leaves out the storm's first window. At polls of 10 s all were under 25 ms. On the busy cores, where all the collectors closed at once, they were about 120 ms.

**The 4 GB are met. The processor time, with pings too, the 20 MiB and Kafka's ratio, which is 1.6, are missed.** The 30 ms are met in 7 of 12 runs at 1 s.

## What stands in the way

This is a minute's profile of each, in % of a core, on the less busy cores. It leaves out saves, which were still frequent. One takes about 80 ms, which is 0.03 points in the long run.

| cause | 1 s | 10 s | 60 s | Kafka |
| --- | --- | --- | --- | --- |
| The test, with anchors and graphs | 0.29 | 0.15 | 0.06 | 0.32 |
| Parsing, routing, taking and encoding samples | 0.19 | 0.03 | 0.01 | 0.20 |
| HTTP, or Kafka's fetches and sifting | 0.03 | 0.02 | 0.03 | 0.26 |
| The log's writes and syncs | 0.05 | 0.05 | 0.03 | |
| The scheduler and its monitor | 0.05 | 0.04 | 0.03 | 0.11 |
| Garbage collection | 0.03 | 0.02 | 0.03 | 0.17 |

- **Slow polls.** The last four rows are 0.12 points for one write a second, against a roofline of 0.07. They are over half of the target at 60 s.
- **Memory.** The live heap is 23.6 MB. The test has about 17 of it, routes 2.0 and the feed's series 2.0. The runtime adds 3 MB outside the heap, and gaps and garbage the rest. A collector of 200 lines takes 11 MiB.
- **Kafka.** franz-go makes a new buffer for each answer, and offers no pool for it. That is 1.8 MB of garbage a second here, and most of the garbage collection and of the extra memory. To avoid it, a collector would need its own connections to the brokers, with their ways of signing in.
- **Pings.** The kernel's sending and receiving alone were 0.26 points of 0.86, on busy cores. On a virtual link that includes the target's answer.
