# The addendum and long outages, tested by someone else

The runs used unchanged programs, three voters and 1 s windows, on a busy machine.

## What held

| run | result |
| --- | --- |
| A committee cut off for 50 s, while a voter was wiped. Again with mergers, one member cut off and one liar. | Each fault was in one of the set, the list and the addendum, but for a line that was put back. Followers, evidence, reasons, histories and the console's counts agreed. Incidents did in a third run. |
| An outage of 425 windows, and then a kill of each voter | A committee that kept running had all 424 faults in the lists themselves. Collectors of 0.5.0 had dropped 64, and those lists said `incomplete`. |
| The outside checker: 25 faults, with mergers, restores and cut-off committees | It found no broken promise. |
| The same on probed lines, with 22 faults of single voters | No set took 3 s. The follower lacked the last window's addendum, since the run ended between its polls, which are 10 s apart. |
| A dead committee, and a retention of 120 windows | A follower got 40 of 40 lists. It had got 6. |
| A dead committee, or one liar, for 960 windows of 20,000 lines | Sets took under 0.6 s. Memory stopped growing at 121 MB, and the disk at 54 MB. |
| No collector at all, for as long | A voter wrote 193 MB, and 0.5.0 wrote 27. The leader took twice the processor time, and twice the memory. |

## What did not

Fixed: [aged reports and a missed move](bugs/aged-reports-miss-a-move.md), and [`alerts` against 0.5.0](bugs/alerts-fails-without-addenda.md).

Open: [reports that come too late](bugs/reports-that-come-too-late.md), [a restart in an outage](bugs/restart-in-an-outage-tests-nothing.md), [a line that is put back](bugs/returned-line-loses-alerts-in-a-cut.md), [a stranger's saved answers](bugs/saved-report-keeps-strangers-answer.md), [the score](bugs/score-leaves-out-addenda.md) and [lists that wait for the dead](bugs/dead-collectors-hold-lists-after-an-outage.md).

## The changed tests and rules

| change | verdict |
| --- | --- |
| Audit: any failure excused a fault that was only in the addendum. | Too loose, since an election or an outage must leave it in the list. Now only collectors that were kept away excuse it. |
| Audit: a restore may end an addendum. | Too loose, and untested. It excused a loss up to a horizon before the backup. Now the cluster must not have had 80 s in which to fetch the reports. The loss that remains is a known issue. |
| Audit: a list may be incomplete for a line that its addendum has. | Right. That alert proves that the list lacked a report which mattered. |
| Audit: reports under an earlier move, and the lines of a cut-off committee. | Right. Seed 496002 still broke `seated`, though its sums were right: a retired line had come back elsewhere, and was on the old list too. That record now passes. A second reader agreed: a line on two present lists, or twice with no retirement, still fails. |
| Three tests of late epochs no longer checked the list's label. | Put back, in a second scene where a line hangs on one report. With no report at all, a `complete` list was the bug. |
| A majority that comes and goes, an open missed list, a follower's live lists, and a committee that dies after a restore. | Looser than in 0.5.0, and its workloads no longer pass. Two known-issue tests now show both delays after an outage. |
| Tests that now read the list with its addendum. | As strict on faults. The one on the horizon now bounds the list itself too. |
| Old collectors in a storm count only the reports since the outage. | Looser. What is left is the same wait of under 5 minutes. |
| The known issue of long outages was deleted. | It is back, for 3 hours. |

With the narrower rules, 1.1 simulated hours from seed 497001 on broke no promise.
