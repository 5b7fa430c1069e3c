# The quicker window, tested

This tested [the calm window's savings](fewer-frames-and-wake-ups.md) and [the changes to the last call and to dials](where-the-time-goes.md). Other work shared the cores, at a load of 30 to 170.

## Found

| finding | outcome |
| --- | --- |
| A port whose 16 lines all got new addresses during an outage of 10 s alerted as dead. Doubts covered only lines. | They now cover dead places. A dead port needs 8 s of silence, and not 7, since addresses count as current for that long. On real processes the false alert is gone, and a port that died 9.4 s before a close still alerts in that window. |
| Doubts of any size were free, so a liar's repeats counted as small. | They count towards their report's size. |
| If an outage ends while a committee's owners stay cut off, a large fleet took 11 to 25 s to find the next aggregator, and not 2 s. | It was [fixed afterwards](where-the-time-goes.md#the-outage-at-the-large-size-again). Quicker dials would bring back the load that the pause removed. An owner could instead say whether it reaches other aggregators that lack a leader. |
| With 10 fickle liars in every committee and two aggregators killed, windows of 2 s took 10 s, in three runs of three. Two missed their score, with clear faults overdue but none lost. | Not traced. One of those was of 932c99ea, from before these changes. |

## Held

Six probing collectors and five aggregators ran through kills, pauses and cuts, once with collectors of 0.6.0. Of 687 lines that moved, none alerted whose address came in time. Of 214 that died, none read healthy 12 s later.
The audit broke no promise in 4.9 simulated hours from seed 6620100. A run with mergers was stopped after 0.7 hours, with no verdict.

Pairs of demos ran side by side, with 100,000 lines, 840 collectors and a failure in every sixth window. None lost a clear fault.

| weak faults found, of those that waiting would find | 932c99ea | now |
| --- | --- | --- |
| A tenth lie, in four ways of failing | 99.7% to 100% | 99.6% to 100% |
| Ten of each committee lie, and two aggregators hang | 99.9%, 96.2%, 92.3% | 97.9%, 96.9%, 91.8% |

In the first pair of the last row, the two builds met their failures in different windows.
By reading only: the second link's rarer pings cost a report only if three parts fail, and shared notices, barriers and malformed copies are sound.
