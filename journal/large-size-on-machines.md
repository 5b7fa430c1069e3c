# The large size on separate machines

## The question

Do the p99 and the start hold when 120,000 collectors, the mergers and nine voters each have cores and links of their own, across three sites?

One machine cannot say. There the fleet and the aggregators compete for 32 cores, so `demo` starts 12,000 collectors at a time.
A run with a lost site had 17 elections, which may have been the machine's fault or the product's. Its network also has no delay and no loss.

## The answer

The start holds, and the answers were right. A lost site meets its target, with nothing to spare. The calm p99, the storm on every line, processor time and memory miss theirs.
[Performance](../docs/performance.md) has the second run's tables.

| | target | first run | second run |
| --- | --- | --- | --- |
| From a cold start until all are linked | 60 s | 57 s | 44 s |
| p99, calm under mixed attacks | 0.5 s | 0.79 s | 0.75 s |
| p99 under `linger` | 0.5 s | | 0.72 s |
| A storm on a twentieth of the lines, and the leader's site lost: slowest read | 2 s | 5.2 s | 1.8 and 2.0 s killed, 1.5 s frozen, 1.3 s cut off |
| The leader's site frozen, in a calm window | 2 s | 10.6 s | |
| A storm on every line | | 6.4 s, for ten readers | 5.9 and 4.7 s |
| The same, and the leader's site killed | 5 s | | 11.5 and 13.3 s |
| Core-seconds a calm window: voters and mergers | 10 in all | 17 and 44 | 12 and 33 |
| A voter's memory: calm, and most | 2.5 GiB | 2.4, 3.4 GiB | 1.9, 3.6 GiB |
| A merger's memory: calm, and most | 450 MiB | 519, 661 MiB | 527, 842 MiB |

The runs had different machines. In calm windows the first run's mergers waited 47 core-seconds for their hosts, and the second's 18. So not all of the gain is the fixes'.
Beside the 45 core-seconds of the aggregators, their machines spent 62 on other work, mostly the tunnel.

## The set-up

| machines | cores each | ran |
| --- | --- | --- |
| 9 | 2 | A voter |
| 33 | 2 | A merger. A process could open 20,000 files, and two sites must hold all links. That makes 84 cores, where the aim was 64. |
| 40 | 3 | 3,000 collectors |
| 4 | 4 | Ten readers |
| 1 | 1 | `status` every 2 s, and `inventory put` of 250 addresses every second |

    quorvet init large --lines 20000000 --collectors 120000 --regions 100 --voters 9 --aggregators ... --mergers ...
    quorvet fleet large --part I/40 --source p-values FLAGS
    quorvet score large --source p-values --readers 10 --record-readers 0 --json FLAGS

The full size ran beside the second run, with its fleet on four machines of 4 cores and its readers on two. The fleet was restarted for each row below. The windows in between were not timed.

| size | windows | flags | failures |
| --- | --- | --- | --- |
| Large | 150 | `--seed 92201 --attack mixed --storm-every 10 --storm-share 0.05 --storm-varied` | The leader's site lost four times, for 35 to 45 s. Its disk held to 20 operations a second. A power cut of all voters. |
| Large | 52 | `--seed 92202 --attack linger --storm-every 12 --storm-share 1 --storm-varied` | The leader's site killed twice |
| Full | 48 | `--seed 92211 --attack flood --lagging 0 --hung 0 --bad-uplinks 0` | |
| Full | 48 | `--seed 92212 --attack linger --late-committees 0.002` | |
| Full | 104 | `--seed 92213 --attack mixed --storm-every 5 --storm-share 1 --storm-varied` | The leader killed in every third window, for 12 s |

Kills and freezes were timed for 50 ms after a close. The site was cut off within half a second before one. No line was added or retired.

## What the first run found

It was stopped after 16 minutes and 24 elections.

| finding | change |
| --- | --- |
| Every `status` and scrape worked out the chance of capture from the whole fleet. The test itself asked 42 times just before each failure, and the busy voters then took 2 to 4 s to elect a leader. | It is worked out once for each epoch. The second run also asked earlier, and its elections took 0.2 to 0.5 s. |
| Voters held about ten old copies of the active faults, 300 to 500 MB. Each kept assignment held the state that it was made from, and a large fleet never stops fetching. Polls about anchors held theirs too. | Neither does. Voters then held one or two copies. |
| After a storm, reading the silences and anchors took a leader 4 core-seconds. Those keys lay beside the storm's set and the log, in blocks too large for the cache. | A large value has a table of its own. |
| The runtime's limit of memory left no room for addresses. A leader spent 39% of a storm collecting garbage. | It follows the manual's 200 bytes a line. |

Wrong guess: that the polls alone held the old states. A dump of the heap showed the assignments.

## Lost faults, or late ones

`score` counts a deferred window's faults as lost, and waits only 45 s for a late list. So it failed the 150 windows, with 15,295 clear faults missing from the three windows of the power cut.
Afterwards every window's set and final late list were compared with the truth again. All 3,126,165 clear faults of the 202 windows were there. `verify` found the nine replicas alike in 234 windows.
In the first run that was done for the 18 windows around the freeze and the power cut, and none was missing either.

## What is left

- **A leader of 2 cores stalls on windows that name every line.** The 150 windows had 16 elections. Failures and restarts account for 11, and five followed the power cut. With storms on every line, 34 came in ten minutes, of which failures and restarts account for about eight.
  Nine came in 22 s with nothing failing, over a minute after a storm. Those windows still took 0.6 s. The cause was not isolated.
  After the power cut, profiles show a new leader recalling incidents, the scorers fetching 20 million blind lines, and each late command decoding all undecided lines.
- **Three seconds without a leader cost every link.** Mergers then send their collectors away. After the first run's slow election, relinking took 25 s. The next set left 11 million lines undecided, whose faults came late.
- **One window of the first run took 6.6 s with nothing failing.** All voters were busy at once. Several missed windows' lists were due to end then, which is the likely cause.
- **The full size's storms and failovers are slower than [0.3.0's](past-runs.md#storms-and-ten-times-the-lines).** A storm's median was 0.77 s, and is 1.5 s. A killed leader's was 0.40 s, and is 0.67 s.
  Reports have gained a second copy since, and this run had fewer machines for collectors and readers, and edits. The builds were not run in turn.
