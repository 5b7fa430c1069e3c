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

Twelve windows each, at the same time and with the same aggregator, seed 23, on a machine with a load over 100:

| | CPU in the second from a close | in the rest of the window | set readable, median | worst |
| --- | --- | --- | --- | --- |
| Before | 11.7 ms | 1.1 ms | 751 ms | 1,041 ms |
| After | 0.95 ms | 17.0 ms | 64 ms | 108 ms |

The price is that each series is scored twice. The simulated poller now runs in mid-window, so it hands over samples before
their timestamps. The last is stamped 0.5 s before the close, and no forecast starts earlier than that, so none sees a
sample that a prompt feed would not have delivered.

**Wrong guess.** That one forecast, 0.2 to 0.5 s ahead, was enough. A real collector whose feed wrote all lines once a second
still took 28 ms at one close, since a write after the forecast makes every line stale. There is now a second forecast, 30 to 60 ms
ahead. In 20 closes after that, 17 took under 0.2 ms and the worst 16 ms.

Saving baselines was already clear of the close. Rehearsals were not, and went out before the report; they now follow the learning.
