# The second test of clients' records

Unchanged programs of 285c6a2c ran under [the outside load](../audit/outside/README.md), on four shared cores.
There were 15 runs: 5,386 windows, 382 faults, 319,938 reads, 8,435 requests for changes, and 369,414 lying frames.

| runs | besides kills, pauses and cuts of voters |
| --- | --- |
| 3 | The earlier load: power cuts, old and empty disks, wrong clocks, limited modems, mergers, and lags of 2 and 5 s |
| 5 | Restores while committees were cut off. One had probed lines, and one had two voters' clocks 15 minutes off. |
| 2 | Frozen disks and power cuts, with quarantines of honest collectors or with their crashes |
| 1 | A retention of 60 windows, and a lag of 12 |
| 1 | Seven mergers that fail together |
| 1 | A committee that is cut off beyond the horizon |
| 1 | Rotations |
| 1 | Faults that each come once, so that each needs an incident |

Two more trials moved all clocks by 40 s each way. A dead line never read healthy, and no other alerted.

## Finds

- [A committee that was cut off lost its faults to changes that it missed](bugs/cut-off-committee-loses-faults-to-changes.md), in four variants.
- After a restore that undid an edit, JSON reporters were refused for good. The same entry has that.
- [Followers skipped the late alerts that a restore had kept](bugs/follower-skips-kept-late-alerts.md).

The first two came from reading the code, and showed in the records too. Two more runs, of a build with those fixes and with addenda, had 736 windows and 51 faults.

## What held

Windows were decided once, in order and with true labels. No other clear fault was lost without an excuse, and none read healthy.
Summaries, histories, reports and the network's counts agreed with the windows. Edits, notes, silences and revocations were kept once, and only a restore undid any.
Each clear fault had an incident, and Alertmanager followed the incidents.

One ticket ended 100 s late. It began during an election, so it had to fire for 15 s before its end, and no leader lasted that long.

## Alarms that were the checker's

Each was traced, and the checker or the load corrected.

| alarm | cause |
| --- | --- |
| Healthy probed lines alerted | The rig moves a process's clock, but not the kernel's stamps on its pings. So they seemed 1.5 s slower. |
| Lost light read healthy, twice | It was the first sample of that fault, since the collectors had been down. |
| Alertmanager kept or lacked an alert | An outage's page has no `incident`, and runs out by itself. A restored one waits for its fault. |
| Ten dead lines did not page | Two had older tickets, so the rule for slow failures applied. |
| Two JSON faults were lost | The rig's reporters sent those reports over a minute late. |

## Not tried

Storms over the backlog's budget, changes of voters under this load, delayed links, partial loss on limited modems, and windows of 10 s.
A line that is retired and added again while its collectors are cut off stays blind in those windows, though they measured it.
