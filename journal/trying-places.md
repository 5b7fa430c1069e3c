# Trying places on real processes

Three aggregators, three to nine collectors and Debian's Alertmanager ran in a network namespace, with 192 to 480 lines and windows of 1 or 2 s.
Light was fed once a window. Pings were real, and nftables dropped them. Each story ran once or twice.

## What was wrong

| story | what happened | the rule now |
| --- | --- | --- |
| A port with 1 dB less light is renamed, or split | Its ticket ended with no repair, since the collector kept the fall under the port's key. In a unit test, two ports that swapped names left the alert on the healthy one, where no repair could end it. | A fall belongs to its lines. A pool has it if it has four of them, and under a new name if they are most of its lines. |
| 8 of a port's 48 lines are pinged, the rest are fed, and the 8 die | It paged for 48 faulty lines. The cluster reads a dead port as a fault of each line. | No port is dead while a line that has never answered a ping passes by other metrics. The story now gives a ticket for 8 lines. |
| A port dies | Its page had no reason, or the 12% loss that the port had shown before. | A dead place's reason is `probe_loss 1`, and it has no other. |
| All collectors are killed just after a fall | The ticket ended with no repair. Falls were saved every 30 windows. | A new fall is a reason to save, as a passed check is. |
| The console shows a ticket | It called the place's mean its "strongest line". | It says "Over its lines". |

Carrying every level over to a renamed port would have been simpler. But lines that really move to another port get other light, which would then be a step. So only a fall that stands is carried.

## What held

- `QuorvetDegraded` fired once and ended once through a leader's kill, and stayed through a 25 s pause of all aggregators and a stopped poller. It had the policy's labels. Its `page` rule did not page it.
- A silence held a ticket back until it ran out. A ticket merged into its port's fault, and a new one opened when the port came back still dim. Nine dim ports of a node got one ticket.
- `N/places` gave the same bytes after renames, a retirement, a restart of all voters, and a backup and restore. `verify` agreed each time.
- Names with quotes, commas, slashes, markup and formulas stayed text in the API, the CSV files, and the console's graphs in Chromium.
- A data folder of 0.6.0 opened. With two of five collectors on 0.6.0, a dim port got its ticket and its graph.

## The second reading

The proof in `model/pooled` holds. An epoch's m must equal its count of lines, the decoder refuses a place that is listed twice, and every rounding is downwards.
It takes the weights to be independent of the evidence. Pooled evidence has a memory, so an edit made because of an alert is outside it.
The manual promised too much: a minority cannot hide a place only if it is clear, and in one committee.

The audit's check of places is sound, but it holds an alert against the strongest of its committees alone. Only the tests of `model/pooled` would catch a wrong weight.

## What is left

- With two of five collectors on 0.6.0 and a third stopped, a ticket ended, and reopened when that one was back. The cluster cannot tell an untested place from a healthy one.
- A rename shows as one relapse in a ticket's history. Alertmanager saw nothing of it.
- A lossy port that died and was repaired gave three or four tickets for single lines afterwards. The build from before places does the same.
