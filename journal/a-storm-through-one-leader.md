# A storm through one leader

## The problem

At 20 million lines, all of a storm's views go to the leader, and its set goes out through the same link. On separate machines the views were 38 to 46 MB. The leader ranked them for 250 to 360 ms after the last had come, the commit took 340 to 450 ms, and the readers 380 or more. [Where the time goes](where-the-time-goes.md#the-large-size) has those runs.

The set had to stay the same to the bit.

## The limits

| step | what it needs at least | why |
| --- | --- | --- |
| Views | 0.9 bytes a line, or 145 ms | Where the grades begin depends on the weakest alert of all, which no owner knows. So each line's strength must come, unless there is a second round trip. |
| The rank, after the last view | About 10 ms | One pass over 40 MB of levels, on two cores |
| The commit | 240 ms | A varied storm has three grades, with 39%, 43% and 18% of its alerts. That is 1.49 bits each, or 3.75 MB for each of eight followers. |
| The label | 0.4 core-seconds | SHA-256 of the documented text |

## The result

Each pair was timed in turn, three times, on AMD EPYC cores that ran nothing else. "Before" is 9a8aefa0 with the same benchmarks. One run of the new code had a busy host, and it is included.

    go test -run - -bench LargeLeader ./internal/aggregator/window

That has 2 cores and 4,304 committees. Three reports of each are missing, and one committee is held up, so the leader also looks for weak doubts.

| storm | views, MB | ms to take them | ms to rank after the last |
| --- | --- | --- | --- |
| None | 0.30, now 0.36 | 8 to 13, now 10 to 19 | 7 to 9, now 7 to 13 |
| Varied, on every line | 54.8, now 34.2 | 49 to 65, now 110 to 156 | 122 to 161, now 27 to 38 |
| Every line dead | 40.2, now 0.2 | 20 to 28, now 41 to 71 | 84 to 107, now 25 to 39 |
| Every port and node dead too | 49.0, now 4.6 | 47 to 51, now 257 to 366 | 407 to 574, now 44 to 70 |
| Varied, on a scattered half | 31.2, now 20.8 | 70 to 76, now 122 to 150 | 145 to 192, now 70 to 89 |
| Weak, and cut by the threshold | 41.5, now 30.3 | 51 to 57, now 106 to 128 | 141 to 154, now 126 to 166 |

The last two rows are from before the search for weak doubts left out what cannot matter. One later run, on busy cores, ranked them in 53 and 120 ms.
Taking overlaps with the wait for the slower owners. It leaves out TLS and the kernel, whose work falls with the bytes.

| ms, on a link of 1 Gbit/s with no delay | before | now |
| --- | --- | --- |
| A varied set's commit on nine voters (`BenchmarkStormsSet`) | 314, 337, 359 | 259, 273, 292 |
| The same for an outage, with one alert in 1,000 of another grade | 298, 330, 345 | 38, 54, 67 |
| The same for bytes that do not compress | 326, 328, 337 | 341, 341, 351 |
| A varied set to five readers of one replica (`BenchmarkLargeSet`) | 211, 212, 216 | 197, 198, 200 |
| The same for an outage | 208, 209, 211 | 18, 18, 22 |

| ms on one core | before | now |
| --- | --- | --- |
| The label's hash (`BenchmarkLargeStorm`) | 858, 1,012, 1,027 | 693, 835, 876 |
| Merging 2 million varied lines (`BenchmarkStorm`) | 142, 176, 205 | 155, 182, 231 |

**At full size on one machine, no gain shows.** Links cost nothing there, and the host was busy. The new build also had that hour's other changes. Every run passed its score, with every clear fault.

    quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 3s --source p-values --attack mixed --readers 40 \
      --record-readers 0 --aggregator-cores 2 --storm-every 2 --storm-share 1 --storm-varied --windows 10 --seed 7741

| three runs each, in turn | ffb12e4d | now |
| --- | --- | --- |
| The median storm, ms | 171, 168, 171 | 154, 186, 201 |
| The slowest storm | 360, 184, 203 | 208, 214, 219 |
| The median calm window | 100, 97, 97 | 100, 109, 124 |
| Core-seconds spent waiting for the host | 38, 20, 32 | 9, 63, 96 |

## What each change gained

| change | by itself |
| --- | --- |
| A view lists the eighths of an octave that occur, and gives each line an index. The last four bits of a level follow only where some line has any. | With the next, the views' column above |
| An owner rounds the lines that are plainly enough for a set by themselves down to the strengths that readers get. | About 70% of a varied storm's lines need no last bits. |
| The contested lines go as their difference from the undecided ones. | 0.6 MB, and two of three slow decodings |
| Each view is counted, and put in the order of line ids, as it comes. | Most of the rank's column |
| Each view's ports and nodes are found as it comes, and are summed in a list, not a map. | The row of dead ports: about 130 ms less in all, and 320 less after the last view |
| The log compresses an entry of 256 KiB or more on its way, once for all followers. | The commits' rows |
| A large compact set is compressed for readers that take Zstandard, as the Go client always has. | The readers' rows. The benchmark's set is one part, so nothing overlaps with the 20 ms that this takes. |
| The hash takes its rows in batches. | A sixth |
| A merge divides each sum once, and rounds it with a mask. | A fifth of a merge, which about pays for the new packing |

**Why rounding changes no set.** The rule's test stops looking at a line's value once it is four times the plain threshold. An owner finds the lowest strength which so many of one committee's lines reach that this holds for them alone. They are then in any set, and a larger set asks less. So the rank only counts them, and readers get the same strength as before.

`TestASetIsThatOfAPlainRankOfUnpackedViews` compares the set, its blind and undecided lines, and its count of degraded ones with a plain rank of exact views. It has random rules, storms and placements, and views that are replaced or taken away. With 300 seeds, the old code passed it, and so did the new. It fails if the rounding begins 16 times lower, or if a replaced view's lines stay.

## What it costs

- The leader holds two bytes a line from a storm's first views until its set, and not one during the rank. Its views take about one less.
- A weak storm takes the leader about 60 ms more in all, beside 11 MB less to receive.
- A view that comes after the set is rounded in the same way. If its strongest lines are then not all alerts or in doubt, a weak late alert within an eighth of its threshold can be lost. That needs an earlier view which showed no such storm. [Only clear faults are rounded now](bugs/rounded-view-loses-late-alert.md).
- The protocols are `quorvet-peer/7` and `quorvet-log/5`. Nothing that is stored has changed.

`TestAStormThatIsSlowForEveryLeaderCostsOneElection` needs sets that are overdue. With links of 40 µs a byte they took 3.95 to 4.17 s, and now took 2.38, so nobody stood aside. Its links now take 70 µs, and its sets 4.16 s. Somebody who did not write the change checked that.

## Wrong guesses, and options not taken

I expected a smaller view to be quicker to take. It is slower, since unpacking costs about 3 ns a line, and the gain is in the bytes and in when the work is done.
I also expected copies of the set to matter. Applying 5 MB takes 6 to 8 ms.

| option | why not |
| --- | --- |
| Two grades for a set of millions: clear faults, and the rest | It would take one bit an alert in today's form, and I guess 150 ms less for the commit and for the readers. But readers would lose detail that they get today, and moves would wait for more faults. |
| Counts first, and then each line's grade | It saves about 29 MB, most of which overlaps with the slower owners. It adds a round trip of up to 80 ms after the slowest. |
| Rounding by all of an owner's committees together | About 5 MB less. But the set would depend on which of those views the leader used. |
| Ordering the last bits by eighth, so that counting needs no pass over the lines | About 30 ms less to take a storm, and 40 more to rank a weak one |
| Followers that pass the set on | About 100 ms, for a change to how the log replicates |
| A set that does not wait for the last one's label | The state has one pending set, and the digest begins with the label. The hash takes under a second of a window's ten, so it holds up a set only on a leader that is starved. |

None of those was built, so their figures are estimates.

## What stands in the way

- The set's 3.75 MB go eight times through the leader's link. That is 240 of the commit's 273 ms.
- A quarter of a varied storm's views say what absent reports could add to its weaker lines. An owner cannot know that those will alert anyway.
- An outage of every port costs the leader about 220 ms on one goroutine, to find 437,000 places by their keys.
