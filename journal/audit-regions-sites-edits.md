# The audit gets rankings, regions, sites and edits

**Problem.** The checker knew one kind of epoch, which gave every collector a new duty. It asked for no weak fault, so a build that dropped them all would have passed. The simulator had five voters, no regions, and an inventory that changed a few times an hour.

[The audit](../audit/README.md) has the rules. Each new one has a test with a record that breaks it.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Which weak faults are owed | Those that honest reports admit under a calibrator that is weaker than any default one | A copy of the product's calibrator | A copy would share its errors. At 1,000 lines the bound asks for about 7 times the evidence. It caught a build with no late ranking 40 times in an hour. |
| Whether a set owes them | Only in simulated time | Always | A real record does not show which reports a busy machine held up. |
| What counts as a clear fault | A majority of the seats, all honest, sent p ≤ 1e-12 | Every honest seat did | The cluster cannot tell the two apart. The old rule asked nothing while a region's collectors were lost. |
| Telling a move from an edit | By what collectors were told. Only a move is announced, or takes lines from another committee. | Asking the cluster | The checker should not take the product's word. |
| Which edit a row shows | No two edits give the same address | A search for a valid order | One row then proves that its whole edit was made, which also checks that edits are atomic. |

## Changes that had no second reader

| change | verdict |
| --- | --- |
| The proof of the late ranking | It matches `rankLate`, `resolve` and `RankLate`: each line counts once, clear faults count as *c*, the window's own rule is used, and the log takes one ranking. The rule `admitted` now repeats the ranking's whole test. |
| `withdrawn`, with the event `spread` | Any such event excused a lost acknowledgement, as any `grew` always had. Now only a critical incident may spread, and growth must change the title by more than its count. The checker still does not count the lines behind a `spread`. |
| Missed windows after the record's last | It also excused lists that were empty or `published`. They now meet the same conditions as the others. |
| `TestLaterWindowsLeaveRoomForTheOldest` | Room for one window is right. But it allowed twice the allowance, and did not show that refused reports get in later. It now checks both. |

## What the runs found in the product

| seed | rule | cause | now |
| --- | --- | --- | --- |
| 2100001 | `not-deferred` | A restarted leader heard of two epochs at once. Peers told only when they had heard of the newer, so it took the older for late, and that for an outage. | Fixed: `TestALeaderThatHeardOfTwoEpochsAtOnceKeepsItsCutoffs` |
| 2102020 | `weak-found` | A liar kept a missed list open until the horizon. The leader died just then, and collectors had dropped the reports 10 s before. | Fixed: they keep them a minute longer. |
| 2107003, 2107007 | `not-held` | After an edit and an outage, a JSON reporter's backlog was refused for naming the old list. Seed 2107008 had one needlessly blind line, which we put down to the same cause without proof. | Fixed: `TestAJSONBacklogFromBeforeAnEditIsTaken`. All three seeds then passed. |
| 2109012 | `paged` | After a restore and a silence, an incident with one clear fault left had no ticket for over a minute. It had been confirmed since the restore, and that was forgotten. | Fixed: `TestARestoredIncidentStaysConfirmedAsItsLinesMend` |
| 2112011 | `confirmed` | With regions and committees of five, a rotation left 58% of members in place, and some committees whole. Each draw had only two or three seats of a region. | Fixed: 21% stay. `TestARotationRedrawsSmallCommitteesInRegions` |
| 2120018, 2120025, 2120030, 2120035 | `finishes` | Lines that keep getting other places call for one move after another. So the cluster never says `done`, long after the seats have changed. | Fixed: a wait ends with the first move that was staged as a last step. `done` still means that nothing is under way. `TestAChangeIsDoneWhileLinesKeepGettingOtherPlaces` |

Two things were left. A new line can follow a stray line of its port to another committee of the region, until the next move. With every disk's sync at 0.45 s, an edit once got a 503 that blamed a lost majority, and its repeat was taken.

## Wrong guesses

- That epochs take effect in the order of their numbers. A staged move keeps its number while later edits come and go. The checker now orders duties by their first windows.
- That a port is always whole. Faulty lines move a step after the others, and a line that gets another port waits for a warm-up. The rule allows 15 minutes.
- That the third close comes three windows after an edit. It can come after two. The line must be in that window, and its collectors must have heard by the next. One spare heard after 24 s.
- That an incident which pages has an `escalated` event. One that opens as critical has none.
- That a line has moved to its region's committee after 20 minutes. In seed 2120027 an outage took the last 6 of them. The rule now counts only time with a majority.
- That a voter which serves is at work. Seed 2120011 asked what was safe to stop 9 ms after an outage, and was told that nothing was. The act now waits 5 s.
- That every list can be read. A restore takes the open ones, and seed 2100007 broke `in-order` only for that.

## Not covered

Sites all have the same round trip. A restore pauses edits of lines, since the record knows an epoch by its number. No two lines are given one address. A node may be on any number of committees, as long as its ports are whole. `paged` wants a page from a restored incident as soon as one line alerts, where the product may give only a ticket. Real-time runs have none of the three features.

## Runs

All are of `audit simulate`, on four cores of a crowded machine.

| commit | arguments | hours | faults | seeds that broke a rule |
| --- | --- | --- | --- | --- |
| 653184d | `--seed 2100001 --hours 20` | 21.9 | 1,293 | 2100001, 2100007 |
| f8e0e3c | `--seed 2110001 --hours 10` | 10.8 | 590 | Two broke `whole-ports`, which then allowed only 4 minutes. |
| af6b680 | `--seed 2112001 --hours 5 --each 15m --with edits --acts site,region,site,safe-stops,replace` | 5.9 | 477 | 2112011. No window was deferred. |
| 7b45ffd | `--seed 2120001 --hours 20 --with regions,sites,edits` | 21.9 | 1,162 | Six of 40: four by the bug in `finishes`, and 2120011 and 2120027 by the audit's own errors. |

About 45 more hours ran while the rules were being written. All seven broken builds that are hunted in simulated time were caught.

The last run had 7,901 windows, 75 lost regions, and 21,284 confirmed edits. A further 1,910 edits got no answer. None of its 404,889 clear faults was lost, and none of the 3,785 weak ones that were owed. Of those, 389 were in windows with no set. The mean FDP was 0.25%.

## A late list that follows nothing

`TestEveryActKeepsThePromises` broke `chain` once in about eleven runs: a list in the record's first dozen windows followed a digest that the checker had never read. That record was not kept.

The checker allowed one list to follow a digest from before the record. But a missed list ends out of order, so one from before the record can end in its middle, and then a second list rightly follows an unread digest.
That guess was first dropped, since in one kept run the record began with the cluster's first window. That holds only when the start is quick. On starved cores most of 20 records began later, and in one, the list of the window before the record ended 55 windows on.
The failure itself did not come back in those runs, so this is its likely cause and not a proven one.

The recorder now reads the digests of the earlier lists at its end, and a further list may follow only one of those. The test keeps its record when it fails.
A second reader found that the first version allowed any earlier digest, and so a fork. Only those that no other earlier list follows now count.

A later failure, whose record was kept, had [another cause](elections-and-outages.md) that fits this one at least as well. A new leader wrongly took windows among the record's first dozen as missed.
Such a list ends minutes later, and follows one from after the record's last window, which the checker may never have read. The allowance above is still needed: that record had a missed list from before it.
