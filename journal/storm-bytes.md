# The bytes and the work of a storm

## The problem

A storm on 2 million lines took about 0.75 s on one machine, where a calm window takes 0.1 s. Each aggregator took in 34 MB of reports, which collectors spread over the time that 1 Gbit/s needs. The leader then sent 2 MB to each replica, and the replicas as much to each of 40 readers. Every replica listed the alerts twice, and hashed all their names on the loop that applies commands.

## The result

Timed in turn on 32 cores, with no delay on the network:

    quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 4s --source p-values --readers 40 --record-readers 0 \
      --aggregator-cores 2 --storm-every 2 --storm-share 1 --storm-varied --windows 8 --seed 6391 --json

| storms | 66aeeab5 | now |
| --- | --- | --- |
| p99, in three runs | 1.17, 0.76, 1.18 s | 0.21, 0.20, 0.21 s |
| Median | 0.71, 0.62, 0.90 s | 0.18, 0.18, 0.19 s |
| The most memory of an aggregator | 548 to 555 MiB | 511 to 541 MiB |

The release's third run had a busy host. Every run passed its score, and found every fault of the storms.

With seed 6277, the changes below up to the even turns gave 0.35 to 0.39 s, against 0.74 to 1.13 s. The rest came from the even turns, the quicker rank, and owners that no longer wait for quiet once the punctual seats are in, which landed in between. Those three were not timed apart.

At 20 million lines, on five shared cores, with 2,100 collectors, five a line, no liars and ten readers, one run each gave a p99 of 3.1 s before and 1.2 s after, and 2,605 and 1,914 MiB. That was before the last three changes.

**The floor.** The last report now comes about 105 ms after the close, because of the turns that a link of 1 Gbit/s needs. The set is ranked 15 to 40 ms later, and committed after 15 more. Readers take another 20 to 50 ms, which is unexplained: their bytes need about 10.

## What each change gained

Processor times are for all committees on one core, from `go test -run - -bench Storm ./internal/aggregator/window`, with varied p-values on every line.

| change | by itself |
| --- | --- |
| Collectors coarsen large reports. | A byte a line and not two, so turns take under half as long. A dead committee's report is about 20 bytes. |
| A large set has a few grades of strength. | 0.5 MB and not 2 MB in the log, the record and each reader's answer. Dead lines take 11 bytes. A scattered half takes 0.5 MB and not 1.25, or 0.7 if it is only just admitted. |
| Alerts are read in place, as a bitmap and a column of bits. | A replica or reader holds under 1 MB beside the set, and not 10 to 26 MB. |
| Only the leader hashes a large record, before it proposes the label. | No name is hashed on the apply loop, and four of five hashes are gone. |
| Views leave out what absent reports could add to lines that alert anyway, and sum four columns at once. | Views take 4.6 MB and not 7.3. Merging takes 109 ms and not 177, and allocates 53 MB and not 157. |
| The leader builds no evidence for lines that alert. | Ranking takes 28 ms and not 80, and allocates 4 MB and not 66. |
| It counts a committed storm's grades, and lists no weak alerts. | Opening its late list takes 6 ms and not 153, and allocates 3 MB and not 81. |
| Turns go by the usual committee's size. | The largest committees had 6,575 lines against a mean of 4,200, and sent their reports up to 75 ms after the rest. |

## Why storms had got slower

Between 0fa74a9e and the release, late lists learnt to add weak faults (cfab9c71). For that, a view lists the most that absent reports can make of each line that is no clear fault, and the leader keeps evidence on each weak alert. In a calm window those are a few lines. In a varied storm they are nearly all, since nearly every committee lacks some liar's report. The three rows above undo that: 0.27 core-seconds at full size, of which 0.2 were on the leader's one goroutine, and ten times as much at the large size.

This rests on the history and on those timings, and not on a bisection. One pair of runs at 20 million lines, in which few committees lacked a report, had sets committed after a median of 1.7 s in 0fa74a9e and 1.9 s in the release.

## Grades

**What they must keep.** A grade begins wherever a decision changes: the strength that opens an incident at once, that of a clear fault, and the most that a clear fault with few backers has, which holds up a move. Each alert is rounded down to the weakest in its grade, so a storm of equal lines loses nothing.

**A wrong guess** was that four grades always do. The audit repeats the rule's test on what readers get, and a set whose weakest alerts only just pass fails that test once they are rounded. So the leader tries it too, and keeps those alerts' strengths if it must. That takes four bits an alert. In longer windows an incident opens at less than a clear fault, which takes three.

| option | why not |
| --- | --- |
| One strength for the set, and each alert's own with the label | The set and the record would differ, and the bytes would only come later. |
| Compress the byte of each alert | Each reader would still unpack 2 MB. |
| A set of lines for each grade | Four bits a line and not two, in a storm on every line. |
| Send each report's copy later | A collector and its first owner could then fail together, and lose it. |
| Check a report without decoding it | A second parser, for about 5 ms of each aggregator's time. |

None of those five was built.

The compact form is documented, so a reader gets grades only if it asks with `graded=1`. Any other gets the same strengths, in a byte each.

## What it costs

- **Weak faults.** `TestCoarseReportsLoseFewWeakFaults` has storms of weak faults on 1 to 100 committees. Coarse reports lose 0.08% to 0.56% of their weak alerts. Grades come after the rank, and change no set. They can cost a late alert that is within about twice the threshold. That was not measured.
- **Detail.** In a set of over 131,000 alerts, `e` no longer orders the lines finely. Evidence still has each collector's p-value.
- **A check.** Replicas take the leader's digest of a large record. `verify` recomputes it on each.

## The other interfaces

On a storm of 2 million alerts:

| | before | after |
| --- | --- | --- |
| `alerts` | 0.9 to 1.2 s, 275 MB | 0.33 to 0.45 s, 172 MB |
| `alerts --json` | 1.1 to 1.2 s, 434 MB | 0.5 s, 171 MB |
| `alerts --csv` | 0.9 to 1.0 s, 265 MB | 0.8 s, 171 MB |

The JSON set takes 0.14 s with Zstandard and 0.23 s with gzip for its first reader, and 0.02 s for the next. `verify` took 0.23 s for two windows. Those were left as they are, except that no page of a record, and no check of one, lists all its alerts any more.

## Under failure

A scattered half of 600,000 lines, with a tenth of the committees late and the leader killed in three of ten windows, had graded sets and 105,116 late alerts. It found every clear fault and 99.99% of the weak ones, with a mean FDP of 0.15%, and all replicas gave the same bytes.

## After the testers' fixes

The same command with the unused seed 8817, in turn with 66aeeab5, at 40616e4c. The storms' p99 was 1,159, 835 and 782 ms before, and 201, 203 and 214 ms now. Every run passed, with every clear fault and no election.
The aggregators took 5.1 to 6.2 core-seconds a window before, and 4.2 to 4.7 now. Their peak memory hardly moved: 544 to 549 MiB, and now 533 to 538.
