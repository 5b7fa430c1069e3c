# Samples that arrive after their window

**Problem.** A cluster's lag is 0 unless its creator thinks of it, and feeders
batch: Prometheus for up to 5 s, Telegraf for 10 s. The first collector dropped
any sample whose window had closed. `TestFaultsAlertUnderEachWayOfFeeding` showed
what that means. With a poll and a flush every 10 s, and with batched polls once a
minute, every sample was late and all 20 lines stayed blind for good. Prometheus's
shorter batches passed, on the part of each window that came in time.

| option | result |
| --- | --- |
| Drop them, and explain `--lag` in the log | 2 of 8 feeding patterns never alert. |
| A default lag of 12 s | Not built. Every cluster would pay 12 s, and a slower flush fails the same way. |
| Shift a late series' timestamps by whole windows | Not built. A change of shift puts a false step in a counter's rate. |
| Count them in the oldest open window, with their true times | All 8 alert, at most a window later. Chosen. |

**Wrong guess.** That this was the whole fix. A real Prometheus polling every 3 s
and flushing every 5 s, against 0.5 s windows, left the lines blind for a moment
between batches. A batch held now one poll and now two, and the verdict's life was
reckoned from the last batch alone. The table now has that pattern too.
