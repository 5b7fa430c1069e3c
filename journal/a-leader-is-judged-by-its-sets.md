# A leader is judged by its sets

The log keeps any leader whose heartbeats get through, and those are small. Five real aggregators ran 20,000 lines in windows of 2 s. For two minutes the leader dropped incoming packets of over 1,400 bytes.

| build | deferred, of 75 | slowest set | elections |
| --- | --- | --- | --- |
| Before | 49 | Over 15 s | None in those two minutes |
| Now | 0 | 3.8 s | 1 |

## The rule

A leader gives up the lead if a set takes over 3.5 s, plus 0.5 s for each million lines. That is above a storm at each size, and above the 2.75 s for which a set waits for a committee's lost owners.
[`overdue.go`](../internal/aggregator/overdue.go) has the judging, and [`aside.go`](../internal/raftlog/core/aside.go) the log's part.

Time does not count while the cause is known to be shared:

| cause | how the leader knows |
| --- | --- |
| Under a quarter of the fleet has reported, or reports are still coming in | It asks every aggregator, once a set is 1 s late. Most voters must answer, and must be taking reports. |
| Most disks stall, or are full | Each voter says so in its answer to a heartbeat. |
| The whole cluster was paused | Its own look was over 3 s late, and it still leads. |

The excuse needs answers because a half-deaf leader sees a silent fleet too. After 3 s the others also send their collectors away, so then even they have no reports.

A voter that gave up the lead says so in its heartbeats for 10 minutes. No hand-over picks it, and it stands 2 s after the others. Its successors get twice the time, or a minute in a storm.

## What was tried

These ran in simulated time, with a storm on 100,000 lines and connections that were slowed once they had sent 40 KiB.

| step | result |
| --- | --- |
| No rule | A half-deaf leader deferred every window. One that could not send large packets committed nothing. A slow one's sets took 5.0, 5.6, 6.5 and 7.7 s. |
| Hand over at once, by Raft's transfer | The transfer waits for the successor to have the leader's last entry, which is just what a half-mute leader cannot send. So after 0.3 s the leader steps down. Each of the three then cost one set 3.8 to 4.4 s. |
| Also hand over whenever most voters' notes stop for 3 s | **A round of four elections** in a storm that saturated every link, since a large view holds up the notes behind it. Silence now has the same allowance as a set. |
| Hand over in the middle of a set | With all links slow, the successor sent the set again. One that took 4.9 s took 10.7 s, and later windows were deferred. Now a leader that still hears the voters has twice the time to finish, and goes afterwards: 4.9 s. A half-mute leader's set went from 4.4 to 7.7 s. |
| Excuse a turnout of under half | An evacuated committee's empty seats were counted, and excused a slow leader until the cutoff. The audit found that. |
| No allowance for pauses | In a demo whose aggregators were all frozen for 32 s, the leader blamed itself when it woke. |

Two options were not built. To let only a leader that has once been prompt hand over is simpler, but keeps one that was bad from its election on, and lets every storm of a series cost an election. A test of each voter's bandwidth says nothing of a leader that is stuck for another reason.

## What it costs

- Nothing is sent while sets take under 1 s. The leader looks four times a second.
- A storm that is slow for every leader costs one election in 10 minutes. With links close to saturation, sets of 5 s grew to 8 s with no election, and to a deferred window with one. Each ran once.
- Aggregators that are all starved do hold elections. On about a tenth of a core each, in the frozen demo, two of nine changes of leader in 12 minutes were for sets of over 7 s.
- A late list can be deferred if its leader turns slow in its window or soon after, and only the next set is overdue. Four simulated runs showed that. It was [fixed later](leaders-and-disks-tested.md).
