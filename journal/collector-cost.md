# What a whole collector costs

**Problem.** A collector of 3,500 lines, fed 5 metrics each second, should take 0.3% of a core by Influx, 0.4% by remote write, and 14 MiB of private memory.
One that pings them should take 0.5% and 10 MiB. The real process took 2.0% and 2.5% with 50 MiB, and 2.0% when pinging. OTLP's JSON took 32%.
This entry is about the feeds, the prober and the runtime. [The test's part](calm-series.md) has its own.

All figures are from `go run ./lab/probing cost SOURCE` on a shared virtual machine of 32 cores, whose load went from 45 to 650.
Load changes them a lot, so compare only within a row. Each is one run, unless it says otherwise.

## The targets are missed

[The manual](../docs/collectors.md#cost) has the final figures. Those runs had no false alert and no line without a verdict, and each then had to find a planted fault.

| source | three runs | 0.4.0, beside them | only moving the bytes or packets | target |
| --- | --- | --- | --- | --- |
| Influx | 1.04%, 1.06%, 1.07% | 1.36%, 1.38%, 1.44% | 0.03% | 0.3% |
| Remote write | 1.18%, 1.19%, 1.19% | 1.64%, 1.67%, 1.89% | 0.11% | 0.4% |
| Pings | 0.70%, 0.70%, 0.71% | 5.87%, 5.91%, 5.94% (`--seats 1`, since it shares no probes) | 0.31%, at a fifth more pings | 0.5% |

- **A fed collector's CPU.** Of a profile, 52% is the test of each window, 14% taking samples into it, 12% parsing, 10% the scheduler and its monitor, and 2% collecting garbage. So even a free test would leave 0.5%.
- **A prober's.** About 31% is sending and receiving, with the kernel's work in answering. Another 31% is the scheduler and its monitor.
- **Memory.** At minute 8 a fed collector's heap was mostly the test's series and samples, 16 MB of it. The feed has 2.4 MB. A prober has 3 MB of lines, and 4 MB in the test. The runtime adds 3 MiB outside the heap.
- **Kafka** costs 2.3 to 5 times what HTTP does, in single runs. It was 1.3 to 1.5 times. HTTP became cheaper, but the consumer also costs more than it did: 5.6 µs a sample against 1.7, side by side for 45 s. Half of that is the search, whose looks at other records decode each series as a new one. Whether that lasts beyond the first minutes was not measured. Skipping those records by key is not safe: a collector knows only its own nodes' names, and any other key may carry its lines.

## Each change

| change | before | after | how it was measured |
| --- | --- | --- | --- |
| OTLP's JSON is transcoded as it is read, and only a new series has its attributes decoded | 32% | 3.2% | Minutes apart, with the next row. Parsing takes 0.7 µs a sample. |
| Free pages are returned every 100 s, not every window | 2.0%, 2.5% | 1.8%, 1.9% | Influx and remote write, minutes apart. It cost 5 to 7 MiB of a heap of 47. |
| One write's buffers outlast collections | 4.2 MB of garbage a minute | none | Heap profiles, Influx |
| A series takes 64 bytes, not 112, and shares its labels | 2.8 MB | 2.0 MB | Heap profiles |
| Samples and fields are filled in place | 32 and 50 ns a sample | 27 and 40 ns | `BenchmarkParse`, Influx and remote write, the best of 48 in turn. The medians were 54 and 76, then 53 and 70. |
| A calm prober rests for 100 ms, not 20 | 306 wake-ups a second | 74 | Twenty minutes apart, with the other changes too: 2.0% to 0.75% |
| Probes in flight reuse their room | 6.6 MB of garbage a minute, during trains | none, when calm | Heap profiles |
| A timer slack of 1 ms, in the systemd unit | 1.21%, 0.75% | 1.11%, 0.71% | Influx and pings, side by side. No other figure includes it. |

| tried, and not kept | Influx | pings | why not |
| --- | --- | --- | --- |
| As it is | 1.21%, 28.0 MiB | 0.75%, 16.8 MiB | |
| `GOMAXPROCS=1` | 1.11%, 26.5 MiB | 0.63%, 16.1 MiB | A large collector could no longer decrypt and decompress while it tests. |
| `GOGC=20`, not 5 | 1.13%, 29.6 MiB | 0.71%, 17.7 MiB | It trades one miss for the other. Before the garbage was cut, 25 saved a third of the CPU. |

## Wrong guesses

- **That parsing was the cost.** It was about 5% of a profile. Garbage was more: with `GOGC=5` each megabyte brings a collection, and two of those between writes emptied the pool of buffers, which made more garbage.
- **That only sending must be on time.** A volley follows an answer at once. Heard up to 100 ms late, 171 of 200 lines that flap every 750 ms alerted within two minutes, where all had. The prober now stays awake for such an answer, and 199 do (20 unused seeds).
- **That a limited modem's turns could wait too.** `TestLimitAFloodedModemAlertsOnlyWhileMostMembersHearNothing` then failed at 25 pings a second, so those turns keep their exact times, which also leaves the budget's margin whole. That failure proved little, since [such a flood alerts on some seeds anyway](probing-limited.md#floods).
  That case depends on its seed, though. Of 20 unused seeds, 3 had alerts before any change, none with late turns, and 4 now.
  So a network with many limited modems wakes the prober more often than the lab's does. We did not measure that.
- **That linked libraries mattered.** All packages together allocate 1.6 MB as they start.

On an unused seed (`simulate --seed 4177 --lines 2000 --length 40m`), resting moved the median time to an alert from 17.2 to 16.9 s for a dead line, 63 to 64 s for loss, and 111 to 112 s for delay. Neither run had a false alert.
