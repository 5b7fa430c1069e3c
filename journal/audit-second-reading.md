# A second reading of the audit's rules

Each change to the checker since 0.4.0 was read against [the guarantees](../docs/guarantees.md). The question was which wrong cluster now passes that did not before.

## Tightened

Each of these has a test in `audit/check`.

| change | what it let through | now |
| --- | --- | --- |
| A window near an outage, or whose mergers had failed, may be missed | Its list could say `published` and still end out of turn, minutes late. With mergers, a majority could be connected throughout. | Only a `deferred` list counts as missed. |
| The failure of all mergers counts as a `split` | So did a cut between them and the leader, for as long as it stood. That excused a leader that never gives way. | A merger that is cut from the leader alone counts as failed for 10 s. |
| A dark region's reports are not owed | That covered reports which had arrived long before the region went dark. | While nothing else fails, those are owed. |

## Left as they were

| change | why |
| --- | --- |
| A window may be missed if a committee's three mergers failed in the 30 s before | The guarantees state it, and no lost clear fault is excused. |
| After an edit, the weaker of a collector's two reports counts | The cluster may rightly hold either. |
| An epoch's lines need not add up if all its windows were disturbed | Collectors may never hear of such an edit. `in-force` then wants its lines blind. In real time that rule is off, so such an epoch's count goes unchecked. |
| A line that is being retired is skipped | Only if the window does not have it as an alert or as undecided. |
| A dark collector need not be told of an epoch | Only if it was dark for all of it. |
| A port may be split for 15 minutes, and weak faults are owed of a set only in simulated time | Both rules are new, so nothing was lost. |
| `horizon`, `not-held`, what counts as a clear fault, `paged` and `withdrawn` | Each asks at least as much as before. |

## Loosened since

- A window may be missed soon after a restore, while a committee has yet to come back. That is [a limit](elections-and-outages.md#lists-that-waited-three-minutes-after-a-restore).
- The earlier open list behind which a window is missed may be from before the record.
- `addressed` owes nothing while all mergers are down. It took aggregators that had been down for 20 s as no failure, even if collectors had no link at all.
- A committee that sent no report counts as having the owners of the window before. It had none, so the failure of its mergers went unseen.
- A dark collector that never heard of a move counts as silent. It was not counted at all, so half of a committee could be silent unseen.
- A line that is given another region has 20 minutes to move, and one more step if it has alerted meanwhile. A step leaves out a faulty line that has no anchors yet, since moving it would lose its fault.

## Tests outside the audit

- The two tests that changed with [pacing by load](pacing-by-load.md) keep their limits, and one now covers five aggregators too.
- The test of a flooded modem wants no alert at 10 pings a second, where it had 25. The old case passed [by the luck of its seed](probing-limited.md#floods), so it was not put back.
- The test of a liar's flood of connections now runs without passes, as it did before there were any.
