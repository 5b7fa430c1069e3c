# Owners stop sooner

## The problem

A few seats in a hundred are always dead, slow or withheld, so [the rule](when-to-stop.md) nearly always waited for quiet. That is a third as long again as the rush, or 2.5 times as long under `linger`.
In a storm, half of the committees lack some report, and none of those was merged until then.

Stopping sooner may cost at most 1% of the weak faults that the release finds, under any attack.

## A cap on the wait

`go run ./lab/stopping --seed 77 --windows 24 --stragglers 0.0001,0.001,0.01 --dead 0.02 --trip 20ms --rush 40ms`, at full size, with the cap varied.
Each cell is the p99 wait, and the weak faults kept of those that the cutoff finds. The cap is a multiple of the time that four fifths of all seats took.

| stragglers, liars | quiet alone | 2 | 1.75 | 1.5 |
| --- | --- | --- | --- | --- |
| 0.1%, hide first | 184 ms, 99.8% | 140 ms, 99.6% | 123 ms, 99.4% | 105 ms, 99.2% |
| 1%, hide first | 344 ms, 99.3% | 303 ms, 99.0% | 265 ms, 98.8% | 227 ms, 98.3% |
| 0.1%, never | 184 ms, 99.8% | 168 ms, 99.7% | 147 ms, 99.6% | 126 ms, 99.5% |
| 0.01%, linger | 156 ms, 98.7% | 122 ms, 98.2% | 107 ms, 98.0% | 92 ms, 97.6% |
| 0.1%, linger | 196 ms, 98.9% | 168 ms, 98.5% | 147 ms, 98.3% | 126 ms, 97.8% |

We first chose 1.75, which cost at most 0.7% in all 15 cells. At 1.5 it was 1.1%. Much of that under `linger` is faults that only the liars' floods had pushed over the line.
The four fifths are of all seats and not of the usual turnout. Otherwise liars that are usually silent could come first, and stand in for a ninth of the honest.

Floods that are timed for the cap cost more, so it is [now 2.25](outages-and-waits-tested.md). The timings on this page are from before that.

## The seats that were punctual

An owner notes which seats it has half as long again after it stopped. In the next window it merges a committee as soon as those are in, and stops with 99.5% of them all.
We had deleted such a record once. This one is an owner's own, lasts one window, and can only shorten the wait.

| variant | outcome |
| --- | --- |
| Also before 80 ms | Not built. It would skip a collector that is prompt again, which the audit rightly holds against a set. The p99 is not there. |
| At 99% | Not built. Each 1% of reports is 0.7 to 1% of the weak faults, by the earlier tables, and the cap has spent most of the allowance. |
| Note the seats at the stop itself | Not built. Each window would drop the slowest of those that the last had kept. |
| Merge again for each further report in the rush | Not built. Liars that take turns at being late could treble a storm's merges. |

In `TestSeatsThatWereNotPunctualAreNotWaitedForAgain`, a rush of 600 ms has its set within 678 ms, and before after 694 ms.
Liars choose a moment between the last punctual honest report and the cap, as they chose one up to quiet before.

## A copy that gives way to the first report

Not built. In a storm of about a byte a line, turns spread an owner's reports and copies over about 100 ms at full size, by arithmetic, so it could gain 50 ms.
It cannot do so unless some copies leave later than now. A collector that fails in between, along with its first owner, would then cost a report, where the table of failures promises nothing.

## The last call after an owner has failed

With the leader killed in a storm, its successor had most views at once, and then sat idle for 0.3 s. In a storm every view that lacks a seat could be bettered, and if its owner was silent the set made a last call for that seat.
It was nearly always one that never reports. A view now says whether it has all the punctual seats. For weak lines alone, the call is made only if over 1% of the committees lack one.
In `TestASetMakesNoLastCallForAFailedOwnersSeatsThatWereNotPunctual`, that set took 387 ms, and now takes under 230.

## Together, on real processes

Builds with and without this page's changes ran in turn, three times each, on one AMD EPYC over loopback. A network with delay could not be set up, so the p99 on the standard network is not measured.

| | before | after |
| --- | --- | --- |
| A varied storm on 2,000,000 lines and 12,000 collectors, on 14 cores: the set after a failover's | 539 to 634 ms | 365 to 408 ms |
| The same, with the leader killed 50 ms after the close, six times | 1,165 to 1,302 ms | 985 to 1,147 ms |
| `linger` on 500,000 lines and 3,000 collectors, on 4 cores: the slowest of three windows at a reader | 240, 227, 280 ms | 178, 153, 181 ms |

With the leader killed at full size, most of the time is still unaccounted for: the election is over after 0.3 s.
