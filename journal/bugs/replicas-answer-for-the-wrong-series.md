# One series answered for another that had stopped, or failed to

Suspected by the last tester of the fixes for series, and reproduced by a developer.

A series that stops while it alerts leaves its line blind, unless another poller's series of the same measurement goes on.

| how it showed | cause | test |
| --- | --- | --- |
| Two servers of a line died, and one was no longer probed. The other's repair made the line healthy. | Any label but a part's could be a poller's. | `TestOneTargetsRepairDoesNotSpeakForAnother` |
| A dead probe stopped. Any later alert of the line's other probe ended its fault. | The other's alert could begin at any time. | `TestALaterFaultOfAnotherProbeDoesNotEndOneThatHasStopped` |
| With two pollers of two directions, one direction's repair ended the other's fault. | Each series was marked as somebody's replica, but not whose. | `TestAReplicaOfOneDirectionDoesNotSpeakForTheOther` |
| One of two pollers stopped after a move, and the line was blind after its repair. | The mark was not handed over. | `TestAReplicaMayStopAfterAMove` |
| The same, with no move, if one poller said `Gi0/1` and the other `GigabitEthernet0/1`. | Those were two interfaces. | Still open: `TestKnownIssuePollersThatSpellAnInterfaceDifferentlyLeaveItBlind` |

**Fix.** The mark is gone. Two series may be replicas if their selectors name the same part and the same target. One answers for the other only if it was alerting within eight polls of the stop.
The first two rows were also shown fixed on real processes.
For the last, a name could be short for another. That was undone, since `WAN_LTE1` then answered for a dead `WAN1`.

**Cost.** A dead target that is no longer probed leaves its line blind until you accept it, like any alerting metric that stops.

**Still open.** Under a label such as `job`, two services that fail together give the same samples as one service with two pollers. If one series stops and the other recovers, either answer is wrong for one of them.
Blindness would last for good at every failure of a poller during a fault, so the line reads healthy: `TestKnownIssueTwoProbesThatFailTogetherMayBeTakenForOne`.
If `job` differs, the selectors hold nothing else, so this is so even for different targets.
