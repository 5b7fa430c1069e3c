# The cluster says up to when its addresses are complete

**Problem.** A line that has moved looks dead at its old address. Collectors inferred from stalls and lost links whether an address could be late, and held whole reports meanwhile.
That missed a series of short stalls, a stall of disks that were slow already, and links that were silently cut. And one new silence held its committee's reports for 7 s.

[The second reading](probes-tested.md) closed the unnoticed stall, and holds fewer reports after an outage. The word before each close was [later dropped](fewer-frames-and-wake-ups.md#doubts-in-place-of-a-word).

## The rule

A commit that is proposed at T, and is quick, proves that every address from before T - 5 s is in. That needs 5 s with no stall or outage before T, which is the operator's allowance.
The leader passes that time on with its revision. Each aggregator tells its collectors with each Status, and a second before each close.
If the time is over 8 s behind a close, a silence that began later has no verdict, for a minute at most.

| option | why not |
| --- | --- |
| Send the time only with a Status | That comes 9 s before the next close, so every younger silence would be blind. Pages would be later. |
| Withhold every silence that is under 5 s old | The same, for quick probes and for a poller's 100% loss. |
| Make no empty commit, and take an idle log for a working one | It is right only if the operator keeps trying during a stall. |
| Try the disks with a file of their own | It would miss a stall of the log alone. |
| A second, earlier empty commit that looks out for slow disks | Syncs of 5 s still deferred three windows of six. |

Only the last was run. The others were ruled out by reading.

An outage still holds reports for 7 s, and has them corrected. That keeps its real faults, which the rule alone would leave blind.

## Wrong guesses

- **Withholding the verdict was not enough.** The test takes a silence of over 10 s for the line's own, so the line alerted once its address had come. A lag now counts as an outage does there.
- **A commit can look quick at the end of a stall.** One that was proposed 2 s before the end proved addresses that nobody could have put. It now goes by how long the log had been stuck.
- **The empty commit is not why very slow disks defer windows.** A window takes two commits and a sync of what was applied. These are the deferred windows of six, in a minute of slow syncs:

| each sync | before | now | with no empty commit |
| --- | --- | --- | --- |
| 4 s | 0 | 0 | 0 |
| 4.5 s | 4 | 1 | 3 |
| 4.9 s | 4 | 4 | 3 |
| 5 s | 3 or 4 | 4 | 0 |

At exactly 5 s the third sync happens to fall into the next window's first. So that known issue stays.

## Result and price

| story | before | now |
| --- | --- | --- |
| A line moves in four stalls of 12 s | It alerts | Blind |
| It moves as slow disks stall | It alerts once | Blind |
| It moves while links are cut for 11 s | It alerts twice, in two of four cuts | Blind |
| A line dies in a stall of 9 s | The set takes over 3 s | The set takes 7 ms, and that line is blind in it |

A line that really dies as a stall begins is blind for its first one or two windows, which used to be held. While every commit takes over 3 s, that lasts a minute.
In a working cluster, a dead line paged after a median of 14.6 s, and 14.4 s before (`lab/probing onset prometheus dead --healthy 4m --faulty 1m`, side by side). The plain rules in those runs differed by 0.1 s.
If any line has an address, each link in use carries one more small frame in each window.

A sweep moved a line 3 s before stalls of 4 to 23 s, at seven points of a window. If the address was sent within its 5 s and waited, no line alerted in 21 runs.
If it was first sent 4 s after the stall, one of 28 runs alerted for that reason, and two did before. Such a stall falls between the leader's own commits, so nothing notices it. That is a known issue.

## Shared addresses

After a shared address's outage, its lines read healthy for 32 windows, though one of their modems may have died. Calling them blind was tried on real processes, with two outages of twelve lines.
The first incident then never ended, and the second outage opened nothing. With today's rule it opened again. So that stays.
