# When a late list ends

[An addendum](addendum.md) has since replaced the wait for a dead committee.

## The problem

In 0.5.0 a list outlasted its cutoff for five causes, and gave up by three timers. A tester lost faults in three ways between those, each time with `complete: true`. The manual admitted four more.

## Past the cutoff

| option | outcome |
| --- | --- |
| Add the missing causes | Not built. The voters see nothing at all when collectors are cut from the mergers, or a committee from everybody. |
| Wait for any absent report that could add an alert | Not built. One silent liar beside a borderline line would defer any list for 15 minutes. |
| Wait for the absent reports that liars alone cannot have kept back | Chosen. That is half of a committee or more, anybody during an outage, and those of them who have yet to report again. |

A dead committee gives the same input as one that is cut off, so it now defers every list to the horizon. 0.5.0 had chosen the other way, and lost the faults of the second. Two things keep that cheap:

- No alert waits for the end of its list.
- The log says which committees a list still waits for. The others are told a later `decided`, and drop their reports. Without that, collectors of 0.4.0 would have stayed a horizon behind in a storm, and JSON reporters would have repeated 90 reports.

The choice has a price. In seed 492021 of the simulator, a move left two collectors that were cut off in a committee of seven with two liars. One window lost a clear fault.

`complete` now has one meaning: no absent report could add an alert. So a liar who withholds the report on which a line hangs makes the list incomplete. It could as well have been an honest collector.

## Weak faults

The proof bounds the false share of any group of alerts that passes the test, by one number that no liar can move. So it never needed a single ranking, only that all of a window's alerts pass together.

| option | outcome |
| --- | --- |
| Defer a window with too few reports, and rank it once | Not built. One slow committee would hold every alert. |
| Rank again, and take the union | Unsound: two groups that pass need not pass together. |
| Add the strongest lines with which all alerts still pass | Not enough by itself. A new leader knows the old e-values only rounded down by up to an eighth, and they may then fail the test with any addition. |
| That, or lines that pay for their own places | Chosen. [The proof](../internal/model/fdr/doc.go) needs nothing of the old alerts but their number. |

Late alerts stay among the undecided lines, which readers rely on. So a set that lacks such reports names the lines that they could make weak alerts.

## What it costs

These were timed alternately on an idle machine (AMD EPYC), and are medians of three. `BenchmarkMerge` was changed to lack 2 of a committee's 21 reports, since the merge does more only if some are lacking.

| | 0.5.0 | now |
| --- | --- | --- |
| Merging a committee, with 2 flooders | 11 µs | 12 µs |
| With 10 flooders, so that every line may yet be a candidate | 19 µs | 456 µs |
| In a storm of weak faults | 212 µs | 531 µs |
| The leader's ranking of a storm on 2 million lines (`BenchmarkStorm`) | 28 ms | 33 ms |

## Wrong guesses

- That an alert's e-value could be raised as more reports came, to help others in. It is sound, but readers could not have repeated the test from what they were shown.
- That owners could leave missed windows out of their usual turnout, as before. Beside dead committees every window is now missed, so sets took 2.8 s where a test allows 0.7.
- That a missed window needed no review, and could give up its evidence. One dead committee would have ended the naming of suspects. Only a window with no set is left out now.

## Tests that changed

Many tests used a silent committee to keep a list open until its cutoff, and wanted it published. They now use a line that hangs on a silent minority, with the same limits, or time the moment at which the list lets later ones pass.
`TestLimitLateListsWaitForADeadCommittee` has the two worlds. Three tests wanted `complete` beside a line in doubt, and one wanted a slow committee's weak fault lost.
