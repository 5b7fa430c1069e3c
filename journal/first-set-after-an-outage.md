# The first live set after an outage

## The problem

After all voters had been down in a storm, the first window to close took 4 to 6 s at full size. A timeline from the aggregators' debug logs, at a quarter of that size on four cores, showed where:

| from the leader's election | s |
| --- | --- |
| Nine tenths of the collectors have shaken hands and reported | 1.4 |
| Owners have seen the reports grow quiet | 1.9 |
| The leader has waited a quarter longer for another wave, and made a last call | 2.9 |
| The older window's set, and then this one, are committed | 3.5 |

Before that, the voters' processors were idle for 1.3 s while the log's guard and the election ran, and collectors waited in the handshake queue.
We had expected the backlog to be the cause, since one goroutine stepped live and missed windows. At this size it was not: no turn starts while a live set waits for collectors.

## Changes

| change | gain by itself |
| --- | --- |
| In its first 5 s, an aggregator lets first links shake hands before it takes reports. | At full size, nine tenths of an owner's reports were in after 0.23 to 0.28 s, and before after 2.9 to 3.9 s. No other change touches that time. |
| With 95% of the seats back, neither owners nor the leader wait for more. The rest count as away, so their weak faults are late alerts. | 2.22 s became 1.78 s in `TestTheFirstSetAfterAnOutageWaitsForNoWaveOnceNearlyAllAreBack`. |
| Missed windows have their own goroutine on the leader, and another on each holder. | A step of 5 s in a missed window held a set for 2.03 s, and now for nothing: `TestNoSetWaitsForAMissedWindowThatIsSlowToStep`. |
| A turn does not ask seats again that have said that they have no report, until the window may end. | Not timed. Every turn of the first minute used to ask them on all three owners. |

Not built: dialling more often than every 2 s, since those that are early now wait with their handshake done; and a shorter guard, which is the log's proof.

A test of the first change hung. A spare link took the lane's one turn and kept it until the route opened. Before, every handshake had to wait for that anyway.

## Measurements

2,000,000 lines that all alert with varied p-values, 12,000 simulated collectors, five voters with `GOMAXPROCS=2`, on 16 cores of one AMD EPYC over loopback.
All voters were killed, and started again 22 to 28 s later, 3 s before a close. Builds ran in turn, and before the fix for spare links.

| | before | after |
| --- | --- | --- |
| The first live set | 6.31, 4.01, 3.76 s | 1.09, 1.68, 0.99 s |
| Windows deferred when all voters are stopped 1 s after a close and started at once | 0, 0, 0 | 0, 0, 0 |
| The first set after that | 0.99, 0.77, 0.84 s | 0.91, 1.49, 0.90 s |

In both builds that last set has only 86 to 93% of the reports, where others have 96.5%. The scores of those runs found every fault. The outage's runs were stopped before their scores; at a quarter of the size, the late lists had every fault.
The large size, real collectors and a network with delay were not run.
