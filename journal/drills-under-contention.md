# Why the drills fail on a busy machine

Two drills in `internal/aggregator/admin` had failed once, at a load of 70 to 100, and nobody knew why. Their output was not kept, so this is what fails under such
conditions, not proof of what failed then. The drills now print the aggregators' logs when they fail.

| conditions (32-core shared virtual machine, itself at a load of 80 to 180) | failures |
| --- | --- |
| 3 cores, 9 busy loops, 6 drills at a time | All of the first 6: no line ever got a verdict. |
| 3 cores, 4 busy loops, 3 at a time | The rolling upgrade, likewise. The seat drill, by 100 blind lines in one window. |
| 4 cores, 6 at a time, processes frozen for up to 1.9 s every 2 to 3 s | The rolling upgrade, by one blind committee. The seat drill, as above. |

**Starved collectors.** A drill runs its collectors in the test's process, at 50 times real speed. A profile of a failing one had 80% of its time in them, and
48% in refitting tails. It was getting 0.27 of a core. In the frozen run the leader's log showed half of the reports arriving 4 to 6 s late, through many elections. Reports that
miss the cutoff leave their lines blind, which is the right answer. The first guess was a stuck leader, because the reader saw no window for five minutes; the logs showed windows
being published throughout, and the reader starved in the same process. The rolling upgrade's collectors need 0.9 of a core, and on a later build took another drill
down with them. It now runs by itself, with the same workload and checks. It still fails if it is given less CPU than that.

**A committee with no member to spare.** The seat drill revokes one of three members, so the other two are both needed. When one is later than the grace, the leader
does not wait: that one report could not make a clear fault, and waiting would let one seat slow every window. It names the lines blind. The drill expected no blind line at all, which was
never promised. For a time it allowed them while the seat was empty. That would also have excused a leader that
blinded lines for any other reason in a slow window, so it allows none again, and fails if its collectors are starved for half a second.

## A second look

Eight drills failed at a load of 250, and passed later. We starved them on purpose, and saw no wrong answer.

| conditions | what failed |
| --- | --- |
| 3 cores, 5 steady busy loops, 5 drills at a time | The collectors fell ever further behind, until no report made its cutoff. The upgrade drill did the same beside the manual's test on 3 cores. |
| 2 cores, 90 loops for 2 s in every 6, 2 drills at a time | A line was blind although four reports of seven were noted within 41 ms. The rest came 1.5 s later, so the process probably stalled before those four had all left. |

"Too many reports were late" did not show again. The worst run had 9 such windows of 146.

A drill needs 0.6 to 1 core, and all of them ran at once, beside other packages. Now at most one runs for every two cores.

We also tried to excuse the windows in which a sleeping goroutine had seen a stall. That was undone: 5 ms of stalls lifted two checks, even under a light load.
So the checks are as they were, and the drills still fail on a machine that starves them.
