# Five wrong answers after moves, outages and edits

**Problem.** Tests of [edits](edits-tested.md) and [anchors](metrics-tested.md) left five known issues. One paged falsely, and four left lines blind that 0.4.0 or an operator could judge.

## A new address during an outage

No edit commits without a majority, so the collectors go on probing the old address, and their backlog blames the line.

| option | verdict |
| --- | --- |
| The leader drops the late alerts of lines that got an address | Not built. It cannot tell lost probes from a collapsed signal, and a list would no longer follow from its reports. |
| A collector calls every new silence blind while it has no link | Not built. It loses the lines that really die. |
| An edit says when its lease began | Not built. Every feed of leases would have to change, and the default would still page. |
| **A collector holds the reports that blame a new silence for 7 s after the outage, and corrects them** | Chosen. The merge is unchanged: it sees collectors that come back a little later. |

An aggregator says when the outage ended, in a new frame. A collector cannot work that out, since its own loss of links looks the same, and a hold would then take a report past its cutoff.

The test ran 36 outages three times each, in simulated time: two voters cut off, two crashed, or all three, for 6 to 60 s. The edit was either retried throughout, or sent 4 s after the end.
The line that moved never alerted. One that was dead before alerted in every window. One that died, and one that moved with a collapsed signal, missed at most one. Six of those outages stay in the suite.

Real processes ran once each, with their own TCP probes: `lab/inventory probes --lines 1000 --seats 7 --rate 5 --lag 2s --outage 45s --windows 10`.
There were 365 false alerts before, and none now. Both builds had all ten dead lines in every window. Five sets were all blind and not three, so the hold can move the alerts of two windows to their late lists.
It was not run at full size. There a collector may link again after the 7 s, so it also holds its backlog until it has fetched its assignment, for 20 s at most.

**The limit.** A line is well at a new address from the outage's start. Or it dies then, and returns at a new address before the end. The probes and the edit are the same.
Both are blind: the second fault is over by then, and at 25 changes a second the first would page for 1,500 lines after a minute. `TestLimitALineThatDiesInAnOutageAndReturnsAtANewAddressIsOnlyBlind`.

Wrong guess: the first test had a false alert after a third of its outages. Its feed wrote a whole window's losses ahead of time, so they were stamped after the edit. It now probes `/targets` every second.

## Accepted, retired and added again

There were three causes. The known test, on one collector, showed only the first's effect.

- The report that was on its way began the fault again. An acceptance now names the first window that reflects it, and earlier alerts begin no fault.
- A collector that lost the line before it heard of the acceptance kept its old anchors, and alerted for good. It compared times, and now compares serials.
- The acceptance named the line's old id, so it never came. It now follows the line.

The other option was for a collector to keep a half-learnt level of a line that leaves. That does nothing for a line that returns to another committee.

## A repair after an evacuation

A blamed series had to be calm for 32 windows, since its fault may come and go. One that this collector has seen outside for 32 in a row does not, so 20 will do.
A restart used to forget what had been seen, and a repaired probe then needed 60 answers. That is now saved. A restart of under three windows just after an alert cannot have missed another onset.

## A small fault in a delay

If the collector's other lines cannot say whether a known fault is still there, it is taken to be, as in 0.4.0. The first level that was measured, less the fault, is then that line's healthy one.
It is saved. Otherwise a restart after the repair would take the healthy level for the fault.

**The limit.** A fault of 45 ms has spread to every line. Or it was repaired in a move of 45 ms. Every sample is the same. The line alerts, since a repair within a move is rare, and either alert or blindness needs an acceptance.
`TestLimitADelayThatIsRepairedInAMoveOfItsFaultsSizeAlertsUntilItIsAccepted`.

## An undeclared metric

Wrong guess: "a line that is reported from an empty disk's first window was the collector's own, if its other lines fit." A late successor sees the same, and two tests then alerted on a prober's own counters.
So the log now holds a checksum of the committee that measured a line's anchors, in 3 bytes a line. A committee's lines are written once more, 60 windows after its members change. Until then, such a line is blind as before.

## Tests

| test | 0.4.0 | before | now |
| --- | --- | --- | --- |
| `TestABlamedMetricThatWasAlreadyWellHoldsNoRepairBack` | 25 blind windows | 40 | 25 |
| `TestAfterAnEvacuationOnlyTheAlertingMetricCanEndAFault` | 30 | 36 | 30 |
| `TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance` | 25 | 90 | 25 |
| `TestAnHeirThatSeesNoFaultAsksAgain` | Alerts | Blind | Alerts |
| `TestAFaultInADelayIsMeasuredFromWhereItsHeirIs` | 13 cases | 10 | 12. The other was of a flag that is gone. Two still have a blind window after a restart. |
| `TestACountersFaultIsHandedOverWithoutItsUnits` | 30 | 32 | 31 |
| `TestTheEndOfErrorsThatVariedIsARepair` | 60 | 65 | 61 |

The rest of [that list](metrics-tested.md#tests-that-are-looser-than-in-040) is as it was.
The known issue of the retired line told one collector of a fault that the cluster no longer begins. `TestALineThatIsRetiredJustAfterItsAcceptanceComesBackHealthy` replaces it, on a whole cluster, and failed on each of the first and last causes.

## The opening of a link

The frame that tells of an outage came before a Status, and so before a link's first. The protocol promises to open with a Status, and an outside program that relied on that could not link for a minute after each start.
Sending it second would let a collector release its backlog before it knew to hold it. A second Status could pass for an acknowledgement. So a collector now asks for that preface in its handshake.
