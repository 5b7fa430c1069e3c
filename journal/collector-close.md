# What a collector does at the close

**Problem.** On separate machines, with 62 collector processes to a core, a set took 1.12 s. `scripts/measure-close`
reproduces that with 63 on one core: a median of 1.09 s, and 11.4 ms of CPU for each collector in the second from a close. By `perf`:

| share | work |
| --- | --- |
| 26% | Making the simulated samples, and passing them in |
| 23% | Scoring and learning, series by series |
| 22% | Go's monitor thread, which wakes often while a goroutine is running or waiting for the core |
| 12% | Refitting the pools' tails |
| 6% | Grouping samples, and joining verdicts |
| 2% | Garbage collection |

| option | result |
| --- | --- |
| Move the samples, the refits and the learning away from the close | Not timed alone. Reading and scoring, about a fifth of the whole, would stay. |
| Test a series early, when its next sample is not due before the close | Not built. A batch that then arrives in time would count a window late. |
| Close a clone early, and keep it if no sample follows | Not built. It doubles the memory, and helps only a simulated feed. |
| Forecast each line on a copy of its series, redo the lines that get more samples, learn later | Shipped. |

Twenty windows each, at the same time and with the same aggregator, seed 41, on a machine with a load over 100:

| | CPU in the second from a close | in the rest of the window | set readable, median | worst |
| --- | --- | --- | --- | --- |
| Before | 10.8 ms | 1.2 ms | 653 ms | 1,068 ms |
| After | 0.44 ms | 15.4 ms | 36 ms | 117 ms |

The price is that each series is scored at least twice.

**Wrong guess.** That one forecast, 0.2 to 0.5 s ahead, was enough. It was too early for a real collector whose feed writes all
lines once a second: a write after the forecast makes every line stale, and one close took 28 ms. With another forecast 30 to 60 ms
ahead, 17 of 20 closes took under 0.2 ms and the worst 16 ms. And it was too late for a crowded core, which `perf` showed still
forecasting after the close. With a third, 0.5 to 2 s ahead, the worst of 12 windows fell from 262 to 89 ms.

**What the simulation flatters.** Its poller now runs in mid-window, and hands over samples before their timestamps. So its first
forecast is complete, where a feed with a sample a second would make it stale. A crowded core thus stands in for collectors that
have a core each. Sixty real ones with such a feed on one core would still be late; that was not measured.

Saving baselines was already clear of the close. Rehearsals were not, and went out before the report; they now follow the learning.
