# No work for a series that had no sample

**Problem.** A collector of 3,500 lines cost nearly as much at a poll a minute as at one every 10 s. Profiles of real processes showed why. In every window each series was unpacked for its verdict, again for the pooled noise,
copied to a new page, and looked into by four more passes. Every poll for anchors worked out every line's offer. The 7 MB of series are cold each time, so those passes wait for memory.

## What each change gained

The first four are of `go test ./internal/collector/detect -run '^$' -bench 'Plant$|Save' -cpu 1`, on a virtual machine whose load was 70 to 160. Each is one run, so a tenth is noise.

| change | before | after | verdicts |
| --- | --- | --- | --- |
| Save series in columns, by field name | 193 ms, 154 bytes a series | 34 ms, 122 bytes | The same |
| A line with no sample rests on its last verdict, and only series that change are written | 21.9 ms a window, at a poll a minute | 17.7 to 20.5 ms | The same |
| Passes read a dense row, and 512 or more calm series are pooled once in six polls or 30 windows | 17.7 ms | 8.1 ms | See below |
| A blind line's reason is found with its verdict | | Not timed | The same |
| A calm line's anchors are reviewed every 60 windows | 15% of a process at a poll a minute | 10%, with series that were still young | Offers can be 10 minutes older |
| A forecast in a storm, at a poll a second | 342 ms from the close to the report, on shared cores | 155 ms | The same |
| `GOGC` of 15, and not 5 | 2.12%, 1.14% and 1.10% of a core, at polls of 1, 10 and 60 s | 2.06%, 1.02% and 0.87%, for 1 MiB | The same |

**The same** is by the scoreboard's digest of all p-values, in 63 rows of seed 8801. A test also runs two detectors through faults, silences and forecasts, and lets only one rest.

The scoreboard's committees are too small to pool seldom. So a build that does so at any size was weighed on seed 8801. It missed the same 661 of 4,392 faults, and had the same 3.82 false lines in a million.
It had one more false incident, 579 and not 578: the first step of a total with no telling name, which is a limit.

## The whole process

These are of `go run ./lab/probing --program BUILD cost influx --every POLL --victoria PROGRAM`, with 3,500 uneven lines. Builds ran side by side on four busy cores, which makes wake-ups dear. Each cell has every run.
The new builds made no forecast at slow polls, which was later undone: see below.

| poll | 0.6.0, % of a core | now | VictoriaMetrics 1.79 | target | MiB, 0.6.0 and now | GB written a day |
| --- | --- | --- | --- | --- | --- | --- |
| 1 s | 2.30, 2.28 | 2.11, 2.03 | 4.54 | 0.55 | 34 and 33 | 36 |
| 10 s | 1.55, 1.57 | 1.16, 1.07 | 1.36 | 0.4 | 34 and 29 | 9.2 |
| 60 s | 1.03 | 0.74 | 0.96 | 0.2 | 28 and 29 | 2.7 |

With the forecast back, there was time only for 45 s of young collectors. They took 1.70% and 1.25% at polls of 1 and 10 s, beside 1.98% and 2.32% for 0.6.0, and about 3 MiB more than it.

**The targets for cost are all missed.** At a poll a second, a calm report leaves after 64 ms, as before. The sample log is unchanged, and makes nearly all the writes.
At a poll a minute, the test is now 19% of the process, the scheduler and its monitor 22%, the sample log 12%, HTTP 11%, garbage 9%, and graphs and anchors 3% each. Another 9% unpacked every series to ask whether its line is probed, and has since gone.

## What failed, or was left

- **Rests alone gained little.** The guess was that the verdict's unpacking was the cost. It was a quarter of it, and the passes that read one field of each series were more.
- **`GOMAXPROCS=1`** saved 0.08 to 0.14 points. It was not kept, since the test would then delay a prober's own timings.
- **No forecast at slow polls** saved 5 MiB at polls of 10 s, where a forecast doubles the series. But the report then left after 53 ms and not 17, and after 0.3 s with 21 collectors on four cores. It was undone.
- **The first test of rests saw none.** Its lines had a probe, which a slip kept from resting, and it counted a forecast's second pass as a rest. Breaking the code on purpose showed that.
- **The test itself is flat.** At a poll a second, no function takes over 5% of it, and packing takes 10%. Only testing calm series less often can halve it. That was not built: baselines count time by the windows that they learn from,
  so each of their memories would need the skipped time, and all the drills would need running again.
- **A poller that slows down** from 10 to 60 s leaves two fifths of its lines blind for about eight polls, in the release too. The interval is learnt a quarter at a time.
- **An upgrade that adds a key to the config** counts as a change of config. Every level is then noted for a day, which took 9 MiB. In a storm the faulty series are copied too, and a collector took 69 MiB.
