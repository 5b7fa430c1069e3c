# The fleet's list, and one metric config

Nothing listed the collectors. `suspects` names those that depart from their committees, but not one that never started, runs an old version, or is about to lose its certificate. And each collector needed its own copy of the metric config, and a restart to change it.

## Where the list comes from

| option | verdict |
| --- | --- |
| Put each collector's status in the log | 120,000 entries a window, or stale ones. Not built. |
| Have every owner push it to the leader | Paid for in each window, whether anybody looks or not. Not built. |
| Ask the collectors when an operator does | Says nothing of those that are down, which are the ones wanted. Not built. |
| Each aggregator notes what it sees, and a replica collects the notes when asked | Chosen. |

The price is that the notes die with their process. After all of a dead collector's aggregators have restarted, it reads `unseen`, with no last report.

Whatever an aggregator can see, it does not ask: the last report, the lag, the count of blind lines and the certificate. So those are there for 0.4.0 and for JSON reporters, and a liar cannot dress them up. The version, the config and three reasons are the collector's word. They are cut to length and made printable once, where they are decoded.

An earlier aggregator hangs up on a frame that it does not know. So a collector sets a flag in its ping, and describes itself only once it is welcomed.

`go test ./internal/aggregator/census -bench .` has 120,000 collectors, each seen by three aggregators. On a busy virtual machine with four threads:

| step | time, in six runs |
| --- | --- |
| Noting a report | 59 to 177 ns |
| Copying, encoding, decoding and joining all notes, 29 MB | 0.37 to 0.68 s |
| Filtering and counting a list | 13 to 17 ms |
| All of it as JSON, 31 MB | 0.25 to 0.33 s |

So at that size a list is served again for 6 s, and no request starts from 1.2 s before a close until the window is decided. That size has not been listed over a real network.

With real processes, `demo --lines 2000000 --collectors 12000 --window 10s --source p-values` ran on seven cores of a busy machine. `collectors --csv` was called in a loop for 30 s, three times, with 30 s of rest before each. Its 169 calls took a median of 0.2 s, and at most 0.83 s. The nine windows with it were published after a median of 282 ms, and at most 314 ms. Those without took 284 and 305 ms.

## How the config travels

It is one key in the state, so backups have it. It is not in the setup, which is written again for every edit of the inventory, nor in the assignment, which every collector would then fetch. A welcome names the config by its hash, and the collector fetches the text from its first link alone. That needs no serial number, so a restore that brings back an older config is no special case. With real processes, mergers and windows of 1 s, the list showed a new config in use 1.5 s after `config set`.

A region's config goes by the lines' region, and not by where the collector stands. A committee has members in several regions, and with different configs no majority might see a fault. A collector that moves between regions warms up under its old lines' config.

## Changing it under a running test

A whole committee changes at once, so no majority covers a mistake. Restarting the collector would have reused tested code, but loses a window, and what it knows of addresses that have just changed. So the detector changes in place, and only the memory starts over as after a restart. That holds the collector's lock for 22 ms with 17,500 series (`BenchmarkANewMetricConfig`).

The wrong guess was that a restart under a new config was already right, and only had to be copied. A table of changes, each set and removed over four standing faults, found three ways in which it was not:

| change | what happened | now |
| --- | --- | --- |
| A new entry in `labels` | Every stream began a new series, and every line went blind. | The stored labels are sorted again. |
| A tolerance for errors, or no more limit | The test that no longer ran kept its evidence, and the line stayed blind after its repair. | That evidence is dropped. |
| A fault's metric is ignored or tolerated by mistake, and that is undone | The faulty level had become the baseline, and read healthy. | A faulty series is shelved, and comes back unless it was repaired or accepted. |

The first two also hold when baselines are loaded. The shelf is not saved, since that needs a new format. So a mistake that outlasts a restart is learnt as normal, as any fault is that is older than its metric.

A poller's labels are stored only as a hash, so naming one under `labels` does begin new series. In the test the faults alert again and no line reads wrong, but the faulty lines are blind after their repair. The stand-in cluster there goes on blaming the old series.
