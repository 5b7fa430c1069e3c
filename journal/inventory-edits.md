# The log should hold edits

This is a design. Only the last section is built.

**Problem.** Every change carries the whole inventory through the log: 4.3 MB at 2,000,000 lines, and 47 MB at ten times that. One revision makes every collector fetch again.
Only one epoch can be staged, so a new address or line waits behind a rotation. A carrier changes 25 to 250 addresses a second.

## Three kinds of change, at three speeds

| kind | changes | takes effect | command |
| --- | --- | --- | --- |
| Facts | A line's address, ping limit and labels | At once. No window depends on them. | `Amend` |
| Lines | Added, retired, or given another place | At a stated window, three ahead. A new line is blind until it is learnt. | `EditLines` |
| Moves | Seats, and lines that change committee | After a warm-up, as now | `Stage` and `Activate`, with a difference |

**Facts leave the epoch.** `addresses`, `pingLimits` and `leases` are already columns beside the names, read through `Addresses`, `PingLimits` and `TakenBy`, and always from the latest inventory.
They become one mutable table in the state, in pages of 4,096 lines that are copied on write. A lease becomes the command's own number, and an index from address to lines replaces the scan in `competitors`.
A command names the committees whose lines it touched or displaced. Each committee has a revision of facts, and its members get only the rows since theirs.
A collector voids a line's losses when its address changes.

**An epoch becomes a base and a difference.** Names only grow, so `keepsIDs` goes. `Committees` becomes a list of pointers, and an edit copies only those that it changes.
A committee's revision is the number of the epoch that last changed its lines or seats. A report names that revision in its field `epoch`, so a collector whose committee is untouched never fetches.
The count of lines and the calibrator stay global. They are fixed for each window, and the cut that collectors are told must be loose enough to outlast many edits.

**Lines do not wait for moves.** `EditLines` applies to the current epoch and to any staged one alike. The leader houses a new line with `district.house`, which needs only the committee of its port or node, and the loads.
It writes the result in the command, so replicas do no planning. If the port is staged to move, the line goes to both committees. Ids are then issued once, and `lastSeen` goes.
A line that is rewired changes its place at once, and its committee by an ordinary move, as `evict` already arranges for pinned lines.

**Storage.** Format 4 stays the whole form: the first epoch, and a checkpoint whenever the differences since the last one outweigh a tenth of it. A difference gets the next format number.
An old window is read from the checkpoint before it and the differences up to it. A first inventory, or a large `apply`, goes in pieces of 1 MiB that one last command makes visible, so that it is atomic.
An edit states what each line should be, and not how it changes, so it is safe to repeat.

**Quotas** are worked out only for an operator's change of collectors, or when a region's load has drifted past the slack. A new region's first line needs a committee, and so is a move.

| risk | answer |
| --- | --- |
| A window's lines differ between owners | A report of another revision counts as missing. Three windows' notice makes that rare. |
| Edits every second make an epoch every second | The leader gathers them, and commits at most one `EditLines` a window. |
| `Position`, `Seat` and the mergers are rebuilt for each epoch | They must follow the pointers. This is most of the work. |

## Sites

An aggregator gets a site. `Owners` keeps its hash, and then takes the best of each site first, so the first two owners differ in site wherever two sites exist. It needs nothing of the epoch.

## A trickle of new lines

With a line added every 20 windows, none ever took effect, since each change began the warm-up again.

| option | verdict |
| --- | --- |
| Never begin again | A batch of 10,000 lines that joins in the last window would start blind, and page. Programs that report in JSON would get moved lines cold. |
| Queue each change behind the staged one | `apply` would block for 40 windows, and could no longer correct a mistake. |
| Go on with the staged warm-up, unless seats or moves change, or the new lines more than double | Shipped. With a line every 2, 20 or 39 windows, each takes effect within 50. |

A staged line also keeps its committee when a later file is applied. Before, it was dealt again, and its warm-up was lost.
