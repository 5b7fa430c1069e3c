# A restart proves its disk

## The problem

Every start was suspect, since an old copy of a disk looks like the disk. So two restarts beside a dead voter stopped five voters, and each restart cost an election: 161 terms for 41 kills.

No rule on the answers alone can fix that. Say A and B are cut off for a moment, D, S and T commit a window, D dies, and S and T return on copies from just before. The four see the same as if nothing had been lost.

## Options

| option | outcome |
| --- | --- |
| Four answers are enough, however many are suspect | 20 of 10,000 simulated schedules broke a promise; the first is seed 673. `go run ./lab/recovery -design one-extra -restarts 2` finds a leader without a committed entry. |
| A and B vouch, since they heard S and T a moment ago | Not built. A commit takes milliseconds and a restart far longer. |
| The leader takes a dead voter's vote away | Not built. It fails if the three stop together, and three of five would no longer be enough. |
| S and T say where their logs end as they stop | Not built. It is no help after a crash. |
| No fence if all the others follow one leader | Not built. It ends only the election, and needs further rules for forgotten candidacies and removed voters. |
| A note in System V shared memory | Not built. Tests and demos would use up the machine's 4,096 segments. |
| A note in `/dev/shm` alone | 116 of 200 schedules broke a promise, since a replica can have run on another machine since. |
| The note, and witnesses that no other run came between | Chosen. `core/witness.go` has the argument. |

The note names the run and its last synced batch, and is written before any promise that rests on that batch. Each batch's link in the store names its run, so a longer copy from another run does not pass.
A note that is itself put back from a copy is known by the kernel's time of change.

## Found on the way

The fence hid a hazard. Raft sends a request for votes before the candidate's term and entries are on its disk. Without a fence, a candidate that crashed then could stand again in the same term, with less of a log, and count the old votes.
This came from reading, not from a failing schedule. At first every request waited for the candidate's sync. With syncs of 200 ms votes then split, and a simulated failover took 0.6 to 1.8 s instead of 0.3.
Now a request waits only if the log that it names is not yet synced, and a witnessed start moves to the highest term that it hears.

## What is left

A reboot or a new container loses the note, and takes the guard's three rounds.
A run that was vouched for could [escape the witnesses](bugs/vouched-run-goes-unwitnessed.md), until they [timed the stop](timed-stops.md).

## Checks and cost

20,000 further schedules, with 26,703 witnessed starts and whole machines put back, broke no promise.

Timed alternately on an idle machine, three runs each, together with the mirror of small keys:

| | before | after |
| --- | --- | --- |
| Median set, at 100,000 lines | 93, 93, 93 ms | 92, 93, 92 ms |
| First commit after a leader is killed | 7.8, 7.8, 8.7 ms | 9.8, 7.8, 9.4 ms |
