# A second look at the fixes for stalls, handovers and addenda

All ran on a shared machine with a load of over 150.

| what | outcome |
| --- | --- |
| Slow disks, and short or repeated stalls | [Deferred or blind windows](bugs/slow-disks-hold-all-probed-reports.md). Fixed, but for two known issues. |
| A paused leader | [Sets 8 s late](bugs/paused-leader-tells-of-a-stall.md). Fixed. |
| A leader that is cut off or deaf, or whose disk alone stalls | No delay |
| False alerts with windows of 1 s | [They outlast repairs](bugs/alert-outlasts-repair-until-next-probe.md). Open. |
| Alerts at a new address after an outage | [Fixed](bugs/repaired-line-alerts-at-its-new-address.md) |
| 400 random growths of regions, with all lines held back at each step | No stray member, against 355 such steps without the fix. All ended, with 0.13 more steps on average. |

Not tried: large edits, voters of mixed releases, and `score`, which was only read.

## Clients' records

[The outside load](../audit/outside/README.md) ran seven times on 71a483fc, and four times with these fixes. It had power cuts, stalls, leases, cut-off committees and upgrades from 0.5.0, and ends with `verify`.
Three of the first seven failed on histories. That was the load's fault: it read only a history's first page, and did not repeat a refused read. It now does both. The other runs broke no rule.

## Changed tests and rules

- `failed-owners`, `reached`, `spread` and the backlog's bound are stricter. The evacuation's case gained the quarantines that a real one has, and its old form must now fail.
- The two known issues that became plain tests, of the score and of stalled disks, assert as much or more.
- `TestSimulationNoticesAMissingSafeguard` asks for the same rate over five times the schedules: 5 of 1,000, and it has 17. The rule that votes are asked at once for a synced log held on reading, since a write that cuts the log short joins it only once it is synced.
- `TestAStallHoldsOnlyTheReportsThatRestOnProbes` asserted the first bug, so it was changed here. A report with no new silence must go out 10 s into a stall, and be held at 20 s. Nobody else has read that yet.
