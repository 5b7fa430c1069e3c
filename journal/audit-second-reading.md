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
| A window may be missed if a committee's three mergers failed in the 30 s before | Its collectors may be looking for another aggregator, and no lost clear fault is excused. |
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

## Those changes, checked against the records

The six [failed seeds](audit-runs.md) were read again, apart from the work that loosened the checker. None shows a broken promise. Three excuses were wider than their causes, and were narrowed. All six records still pass.

| rule, and seeds | the record | verdict | the rule now |
| --- | --- | --- | --- |
| `reached`, 4102033 | A line got its region at 110 s, and alerted from 480 s. The step that was planned at 503 s left it out, and the next moved it at 1,370 s. Its old committee had it throughout. A second run, with logging added, showed it pinned at 500 s. | The checker's error. The manual sets no time for a move. But any alert was an excuse, and 779 of about 1,000 lines had one. | The alerts must have begun within 10 windows of when the latest step was planned or took effect. So a wait for a repair is caught, and so is a move that never starts. |
| `addressed`, 4102022, 4102024, 4102037 | All mergers were down for 28 to 84 s, and the lines were named blind. Collectors heard of addresses again within 1 s of their return. | The checker's error. Nothing reaches a collector with no link, and `TestALineThatGetsANewAddressWhileAllMergersAreDownDoesNotAlert` holds the promise. But such an address was never owed at all. | It is owed 12 s after the mergers return, unless another fault intervenes. That checks 294 more deliveries in these records. |
| `in-order`, `chain`, `not-deferred`, 4102016 | A committee sent nothing while its three mergers had failed. The set came after 2.2 s. The list waited a minute, and said `deferred` and incomplete. | The checker's error. Dead collectors look the same as those that seek another aggregator, and to wait loses no fault. The guarantees had not listed this kind of missed window. But the earlier owners counted for every committee. | They count only for one that sent no report. |
| `not-hidden`, 4102029 | With a voter down, three of a committee's five seats were silent: two liars, and a dark one that missed a move. | The checker's error. The lists rightly said that they were incomplete. | As it was. `seated` catches a running collector that is not told, and a test now shows that. |
| Missed lists from before the record | None of the six has one that was open. | Sound. The same is allowed within a record. | As it was. Its tests refuse the excuse once that list has ended, or if the reports were prompt. |

`reached` is still weak for a single line. The script's storms are so frequent that 494 lines of that record would have the narrower excuse. It is worth 45 windows at most.

## Tests outside the audit

- The two tests that changed with [pacing by load](pacing-by-load.md) keep their limits, and one now covers five aggregators too.
- The test of a flooded modem wants no alert at 10 pings a second, where it had 25. The old case passed [by the luck of its seed](probing-limited.md#floods), so it was not put back.
- The test of a liar's flood of connections now runs without passes, as it did before there were any.
