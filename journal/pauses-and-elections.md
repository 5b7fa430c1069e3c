# Pauses that looked like failures

**161 elections for 41 kills.** `demo` counted terms. By the code, a kill takes one and a restart's fence three, and 41 + 40 × 3 = 161. That run was not repeated.
Twenty windows at the full size, with storms on every line, had no election.

**At 20 million lines** the fault is real. Three voters had two cores each and their data in memory. All were killed for 30 s after the sixth window.

    quorvet demo --lines 20000000 --collectors 3000 --per-line 7 --aggregators 3 --aggregator-cores 2 --pin --window 10s \
      --source p-values --readers 40 --record-readers 0 --liars 0.03 --address-changes 250 --windows 22 --seed 90533 \
      --storm-every 4 --storm-share 1 --storm-varied

Each deposed leader saved a runtime trace. All eight show no heartbeat for 0.37 to 1.08 s. In most, one goroutine ran uninterrupted all that time, as it
grew a slice of every line (`spells`, `lineset`, `window`), while the garbage collector held the other thread. Each successor began the same work.

| option | result |
| --- | --- |
| As it was | 8 leaders deposed, and 4,234 MiB |
| Six threads, and 55 ns a line of patience in the minute after a storm, backlog or start | None deposed, and 4,200 MiB. Chosen. |
| Copy in pieces everywhere | Not tried: any new `append` would bring it back. |
| Always wait longer | Not tried: every frozen leader would cost more. |

Each ran once, on a shared machine, and the two parts were not measured apart. Storms before the outage took 3.3 to 4.0 s in both.
Those after it took 3.8 to 7.2 s before and 6.1 to 10.5 s now. That is unexplained, though only the second run had 20 million late alerts to work through.
A unit test then showed that a new leader's first look for a majority had no patience. That was corrected after the run.
