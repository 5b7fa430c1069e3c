# With one voter down, restarting two more stops all decisions (K25)

**Found by** the project's own audit, and shown again by the tester of the core. **It is open.**

**How it shows.** Voter D is down. S and T restart, while A and B stay up. S and T wait for D, or for `vouch`.

**Cause.** Any two disks may be old. D, S and T are a majority.

**Why no rule on the answers can fix it.** Take a second history. A and B are cut off for a moment. D, S and T commit a window, and a reader gets it.
D dies, and S and T come back on copies from just before. Every disk and message that the four can see is the same as in the first history.
A rule that resumes in the first decides that window again in the second, with only a minority of disks lost.

| attempt | outcome |
| --- | --- |
| Four answers are enough, however many are suspect | 20 of 10,000 simulated schedules broke a promise; the first is seed 673. `go run ./lab/recovery -design one-extra -restarts 2` finds a leader without a committed entry. |
| A and B vouch, since they heard S and T a moment ago | Not built. A commit takes milliseconds and a restart far longer, so the second history fits into the gap. |
| The leader takes a dead voter's vote away | Not built. It is safe only once committed, so not if the three fail together. And three of five would no longer be enough. |
| S and T say where their logs end as they stop | Not built. It is no help after a crash or a power cut. |
| A record in memory that outlives the process | Not built. It is gone after a reboot, and is wrong if the aggregator has run on another machine since. |

**Test.** `TestKnownIssueTwoRestartsWithOneVoterDownWaitForIt`.

**Cost.** Time only. `status` names the missing voter, and `vouch` ends the wait.
