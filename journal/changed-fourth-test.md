# What changed most, tested a fourth time

The programs of a327eeb4 ran as processes in network namespaces, with windows of 0.5 or 1 s. Pages went to a real Alertmanager. The broker was kfake.

## Found

- Kafka: [a fast clock](bugs/fast-clock-holds-kafka-states.md) and [a slow guess](bugs/guessed-clock-drops-a-kafka-change.md) kept dead links blind.
- In an outage of the cluster, nothing paged for [work that outlasted its silence](bugs/work-outlasts-silence-in-an-outage.md), [a partly repaired port](bugs/partly-repaired-past-outage-never-pages.md) or [a second failure](bugs/second-failure-in-an-outage-stays-acknowledged.md).
- [An undone config took back `accept_after`](bugs/undo-reverses-accept-after.md).
- [Two voters that were corrupt at their start](bugs/most-voters-corrupt-at-start.md) needed a restore.

## What held

| run | result |
| --- | --- |
| One voter has a byte flipped, and is backed up and restored, 96 times | Inventory, committees and windows were as before. Seven lost notes or a silence, and each of those backups said so. |
| The same with three voters, 11 times besides the find | Nothing differed. |
| `load.py` for 420 s: restarts of voters, old disks, and crashes of everything | Nothing broken |
| Kafka while all clocks go back by 20 minutes, then a crash, then empty disks | Every fault alerted, and no other line. |
| Configs that loosen, ignore and tighten, with a crash, repairs and acceptances | Each verdict was right. |
| A light at 0 dBm falls, a light stops, and a speed becomes unknown | An alert, a blind line and an alert |

## Not settled

- `oncall.py --seed 7401 --managers 2` missed no page. One complaint was an acknowledgement that a restore had lost. The other was a restored page that rang 36 s after its repair, once Alertmanager could be reached again.
- `load.py --meanwhile honest:stop` is no valid run with `json` committees or `all:kill`: it starts a second process for one collector.
- Commit a3929e0b and the witnessed starts were read, and had no story of their own. Nor did daily cycles, cables, or corruption in the write-ahead log.
