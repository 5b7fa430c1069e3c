# Large edits and restarts, tested from outside

[Large edits of lines](large-edits-of-lines.md) were tried on three real voters with 140,000 lines, and 1.2 million for the waits. No collector ran, so no move was activated.

## What held

- Eight puts that rewired every line and added 3,000, with the sender, the leader or all killed, or the leader paused. Each was whole or absent. None of 232 confirmed small edits was lost.
- Such puts during a staged move, its forcing and its cancelling, and beside a new one. Also an `apply` that added, retired and rewired lines and changed the collectors. None of 230 small edits was lost.
- Six restores of backups that were taken during a put. None had a part of it.
- The release's data folder with a staged move. Its export was unchanged, and large puts then worked.
- 103 respellings of two small files were read rightly, or refused with their cause.

## What was fixed

| found | cause | now |
| --- | --- | --- |
| A small edit of lines ended after 15 s with an unknown outcome. | It waited in silence for a large one. After a crash of its sender, that holds the lines for 30 s. | It is sent back after 4 s, and the client repeats it. It succeeded after 32 s. |
| The first edit after `init` or a restore had an unknown outcome, in three runs. | Idle connections between aggregators bore the old lineage, and each failed one call. | A call of which nothing was sent goes on another connection. |
| Starved voters gave up the lead eight times in 14 s. | Each leader was blamed for the whole age of a late list, so its growing allowance never helped. | Past the list's deadline only its own wait counts. Only tests have checked that. |

Laying out 100,000 rows of a report as text took 91, 100 and 124 ms, and now takes 69, 76 and 83, timed in turn. The whole command was not timed again.

## What is left

Five voters with 2 million lines shared five cores of a busy machine with 12,000 simulated collectors.

- **Three restarts of all, 30 s apart, deferred five of eight windows.** The build from before this work deferred all seven. Recovery took 8 to 15 s.
  With the fleet at idle priority it took 1.4 s, but the reports then came too late, and windows were still deferred.
  In the 25 s after a restart the voters used about 60 core-seconds and the fleet 50, of 125. So these cores cannot show that target.
- **Rewiring a million lines** deferred windows again, with no busy readers. In the next 20 s, collectors spent 24% of all samples dialling again, mostly after reads had timed out. Collecting garbage took 20%, and building the lists 5%.
