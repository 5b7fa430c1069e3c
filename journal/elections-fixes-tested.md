# Patience, each token's pace and stalled edits, tested

**Failover.** Three voters on three shared cores had 2,000,000 lines, 30 collectors and a storm on every line in every other window.
Each fault hit the leader six times in the first 80 s. The time is until a follower answered a fresh read.

| leader | before (285c6a2c) | with [patience](pauses-and-elections.md) |
| --- | --- | --- |
| Paused | 349 to 356 ms | 457 to 480 ms |
| Cut off | 340 to 347 ms | 453 to 462 ms |
| Stopped | 13 to 36 ms | 16 to 39 ms |
| Killed | 58 to 132 ms | 53 to 182 ms |

By the code, no read relies on a lease, and a patient leader still ticks Raft 50 times in at most 160. So it steps down, but may take 1.6 s, not 0.5 s, to give up a failed hand-over.
None of that was run: the cut also kept the client from the old leader.

**Pace.** A flood on about 1,100 connections got 1,000 answers a second. Another reader's slowest request took 35 ms, `verify` 0.18 s and a revocation 0.22 s.
But [queued reads outlived the revocation](bugs/paced-request-outlives-revocation.md), which is fixed.

**Edits.** After each of six pauses of 8 s with edits under way, the next edit took effect one window on. The old build did about as well, so these runs missed its bug.

**Changed tests.** `TestOneTokensFloodIsSlowedAndHoldsUpNoOther` has the load of the known issue that it replaces, and is stricter.
