# The log holds edits

**Problem.** Every change carried the whole inventory through the log: 4.3 MB at 2,000,000 lines, and 47 MB at ten times that. One revision made every collector fetch again.
Only one epoch could be staged, so a new line waited behind a rotation, and then for a warm-up of its own.

## What was built

| kind | changes | takes effect | who fetches |
| --- | --- | --- | --- |
| Facts | A line's address, ping limit and labels | At once | Nobody. They are pushed. |
| Edit | Lines are added, retired or given another place | With the next window that starts | The members of the committees that change |
| Move | Seats, and lines that change committee | After a warm-up | Everybody, as before |

One command, `ChangeEpoch`, carries any of the three, so a request is atomic. The proposer houses the new lines and works out the rule. Replicas only decode.

- **An inventory shares its pages with the one before.** Its indexes are layers that never change, so a planner can fork it freely.
- **An epoch is stored as its difference from another.** The leader stores a checkpoint when the differences reach half a byte a line. A restart merges the differences, and orders each committee's list once.
- **Each line remembers the epochs that added and retired it.** So an old window's lines, and a line's history, need no old epoch.
- **An edit is made to the staged move too**, which gets the next number and keeps its warm-up. The move does not wait for lines that are newer than itself.
- **A plan that an edit overtakes is brought up to date, not made again.** Planning a move takes seconds at the large size, and edits may never pause for that long.
- **An edit moves nothing.** If it leaves a line astray, a load out of bounds or a region of another size, it marks the epoch unfinished, and the leader stages a move. A new region's lines wait, blind, on another committee.

## How a collector hears of an edit

Collectors of 0.4.0 and programs that report in JSON know two duties: the present one and `next`. A rotation holds `next` for 45 windows a step.

| option | verdict |
| --- | --- |
| Announce the edit as `next`, three windows ahead | It would push the rotation out of `next`, and its warm-up would be lost. Two fetches an edit. |
| A third duty | Old collectors would not see it, and their reports would count as missing. |
| Queue edits, one every three windows | An answer would wait for up to three windows, and a line for six. |
| Change the present duty, and read a report on the old list by its line ids | Built. One fetch. |

The first design said that a report of another revision counts as missing. Then each edit blinds a committee whose members are slow to hear, and an outage just after an edit loses its whole backlog.
Now such a report is missing only for the lines that it lacks. That is safe: no seat differs, a missing verdict supports no alert, and the log still fixes each window's lines, m and rule.
A revision with other seats is refused as before. Views are still merged only under their window's epoch.

The price is that collectors cannot hear of an edit during an outage that begins just after it. Its new lines are then blind in the missed windows.

## Measured

20,000,000 lines and 120,000 collectors, on one replica whose storage is in memory. Seven cores of a busy virtual machine, seven edits a row, with random names, ports and addresses:

    go test ./internal/aggregator/admin -run '^$' -bench 'Edit' -benchtime 7x -v -lines 20000000

| edit | the request | log | each replica, median and most |
| --- | --- | --- | --- |
| 10 added, 10 retired | 0.14 s | 0.8 KB | 3 and 10 ms |
| 500 added, 500 retired | 0.22 s | 17 KB | 25 and 31 ms |
| The same during a rotation | 0.40 s | 27 KB | 29 and 57 ms |
| 10,000 added | 0.58 s | 224 KB | 98 and 136 ms |
| The same during a rotation | 1.05 s | 349 KB | 153 and 222 ms |
| The first step of a rotation | | 365 KB | 62 ms |

The log's bytes leave out the guard against late attempts, which adds a key for each line.
The first edit at an aggregator after its start takes 4 s, since it builds the index of names. Most of a small edit's time is one pass over the lines, to find its port's committee.

A replica applies one command at a time, so 10,000 lines would delay a set by over 50 ms. So an edit waits from 0.3 s before a close until that window is decided.

Two runs had three real aggregators and a fleet of 12,000 collectors on the same seven cores, with 20,000,000 lines. Each collector thus had 35,000 lines, ten times what the large size gives it.

| batches of 10,000 lines | the windows' latency |
| --- | --- |
| Six, each on 10 nodes | 229 to 340 ms, against 270 to 392 ms in the five windows before. A shift of 50 ms would not show in that noise. |
| Eight, each spread over all nodes | From about 0.2 s to over 15 s, with deferred windows, blind lines and elections. |

The second was a miss. Such a batch revises every committee, and every collector then fetched its whole list. See [below](#a-member-fetches-only-the-difference).

A restart loads the epochs in 2.4 s when fresh, 6.2 s when a checkpoint is due after 4,579 small edits, and 5.9 s just after it. With checkpoints four times as rare it was 6.7 s after 18,225 edits.
So the time hardly grows with the edits, but it does double, since [the first address brings the index of names](interface-timings.md). At 4,000,000 lines the three are 1.1, 1.4 and 1.2 s. Listing the oldest window's lines takes 0.13 to 0.21 s throughout.

`apply` of a 1.6 GB file of 20,000,000 lines with IPv6 addresses, of which 1,000 lines differed, took 112 s and 4.4 GB on the aggregator.
One that gave all those lines their first addresses ran past the request's 4 minutes. A large command now gets a later first window, so that it need not be sent twice. That run was not repeated.

## A member fetches only the difference

A fetch names the revision and the duties that the collector holds. The answer has the retired positions, the added lines, the changed facts, and digests of the lists that must result.
It comes from the edits that a committee remembers already, so nothing new is stored. A collector whose result has other digests, as after a restore, fetches the whole list.
A committee's members share one answer. At most four are made for a revision, so members that lie about what they hold can at worst make the others fetch whole lists.
Collectors of 0.4.0 and programs that report in JSON name nothing, and get whole lists.

An edit of 30 lines among 30,000 cost a member 25,076 bytes, and now costs it 365. Each row below is one run under `perf record`, on a very busy machine. Its figures are core-seconds, and the totals include the fleet's start.

    quorvet demo --lines 2000000 --collectors 1200 --regions 25 --window 5s --source p-values --windows 6 --address-changes 25 --new-lines 1000

| | the fleet reads lists | aggregators build them | all processes | aggregators, a window |
| --- | --- | --- | --- | --- |
| Before | 18.1 | 1.46 | 41 | 2.1 |
| Members in one process wait for the first to decode | 1.4 | 1.42 | 21 | 1.8 |
| That, and differences | 0.55 | 1.00 | 22 | 1.9 |

So most of the cost was the simulation's. A committee's members share one copy of a list, but they got their answers at once, and each decoded it before any had finished.
The last two rows' totals are too close for single runs to tell apart. The median latency was 93 to 95 ms in all three, and the worst 102, 99 and 210 ms.

At ten times that size, with `--aggregator-cores 3 --pin --windows 10` on a quiet machine, the edit had taken windows from 0.12 s to between 1.0 and 2.4 s for half a minute.
The aggregators had gone from 11 to 34 core-seconds a window. The small run shows no such delay.

So the large one was repeated on an idle machine of 32 cores, with 7 windows, three times before and after in turn. The first row ran earlier, with 10 windows.

| | each run's worst window, ms | aggregators' core-seconds a window |
| --- | --- | --- |
| No edits, on the build before them | 166, 144, 144 | 11.2, 10.4, 10.8 |
| Edits, with whole lists | 1,722, 3,076, 1,411 | 38.5, 41.2, 31.6 |
| Edits, with both changes | 138, 179, 164 | 10.4, 11.4, 10.7 |

That run does not separate the two changes, and the profile says that the simulator's gave most. It has 12,000 collectors, and not the 120,000 of a real fleet of that size.

## Wrong guesses

- "The fetches starve the aggregators." In the profile, building lists was 4% of all work, and the simulated fleet's decoding 44%.
- "Rebuilding `Position`, `Seat` and the mergers is most of the work." They follow the pages in a few lines. The work was in what had assumed that assignments seldom change.
  A collector sent no warm-up report in a window in which it had fetched, so a rotation never ended under steady edits. Collectors of 0.4.0 still do that.
  And a poll for anchors came with the news of the list that it was about, so it was answered before the fetch, with nothing.
- "The leader gathers edits, one command a window." Not needed. An epoch costs little, and one that gets no window is dropped from memory.
- A checkpoint of the newest epoch alone is useless during a rotation, since every later epoch derives from the staged one. It holds both.
- `apply --wait` first returned with the edit's window. Scripts that then broke a new line found it blind. It again allows for the warm-up.

## Tests that changed

| test | now |
| --- | --- |
| `TestALargeBatchHasItsOwnWarmUpAndStagedLinesKeepTheirCollectors` | No batch is staged. `TestLinesAddedDuringAMoveKeepItsWarmUpAndTheirCollectors`, and `TestEditsInEveryWindowOfARotationCostOtherLinesNothing` for pages. |
| `TestAPlanListsEveryLineThatItOrAnEarlierChangeAlters` | No lines are pending. `TestAPlanListsEveryLineThatItAlters`. |
| `TestANewInventoryLeavesThePastAlone` | New lines may be blind until `--wait` returns. Undoing its mistake retires 97 lines of 700, so it accepts that risk. |
| `TestAStormsBacklogAcrossAnEpochLosesNoFault` | A move changes the size of the lists. `TestAStormsBacklogAfterAnEditLosesNoFault` has an edit that retires lines. |
| `TestTheEpochInUseIsHeldInMemory` | It restores without each epoch and checkpoint in turn. |

## Left

- Every collector still fetches three times for each step of a move, and gets its coming list whole the first time.
- An aggregator lists a committee's names and addresses in full to take their digests. So a difference saves it only the encoding and the sending.
- `apply` uploads the whole file, and the aggregator finds the difference.
- A batch that doubles a region, and whose metrics take over 6 minutes to learn, opens a blind incident. A region that nobody can reach looks the same.
