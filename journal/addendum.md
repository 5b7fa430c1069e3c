# Late lists end on time, and an addendum takes the rest

## The problem

A final late list never changes, and readers wait for it. A collector that is cut off looks the same as one that is dead, or lies. So [the last rule](when-a-late-list-ends.md) had to choose, and was wrong both ways:

- It gave up on a silent minority at the cutoff. Seed 492021 of the simulator lost a clear fault so.
- It waited for a silent majority. One dead committee deferred every list by 15 minutes, which 0.5.0 had not done.

The proof that no fix exists assumed that a window has only one place for its late alerts.

## Options

| option | outcome |
| --- | --- |
| Keep every such list open, and label it `published` if its alerts were in time | Not built. One liar beside one borderline line would delay `N/late`, and all its proven alerts, by 15 minutes. The label would only hide that. |
| End the list on time, and let `N/late/so-far` grow on | Not built. Readers of 0.5.0 either wait for its `final`, and would stall, or take it to be within the final list. Our own scoreboard does the first, and our outside checker the second. |
| Put such alerts in a later window's list | Not built. They would be dated wrongly, and count against the wrong window's 5%. |
| End the list on time, and add an addendum | Chosen. Every answer of 0.5.0 keeps its meaning. |

The proof of the 5% needs no change. The addendum's alerts are further steps of the same extension, and the log still refuses one that was ranked against other alerts.

One rule now decides whether a fault is recorded: a window is open while a report that it lacks could add an alert, and may still come. Causes only decide whether the alert is in the list or in the addendum.

## Which lists still wait

Ending all lists at the cutoff but an outage's own would have deleted the roll of absent seats. But 0.5.0 promised, in the list itself, the faults of collectors that are returning or whose mergers are down. Programs that know no addendum would have lost those. So a list waits for collectors that had no cluster to report to, and for under 5 minutes.

At first that wait was the same for all. The case of a dead committee in an outage then timed out: 0.5.0 ended those lists after a minute. Now they end then too, if a minority of the committee is back, which shows that the cluster can be reached. A committee of which nothing is heard gets the 5 minutes.

A collector of 0.4.0 is let off keeping the reports that it has sent. At first every link counted as such until it said otherwise. But a returning collector sends its live report before it says so, and a status in between would have made it drop its backlog. That was found by reading: see `TestOnlyACollectorThatSendsOldestFirstMayDropWhatAnAddendumAwaits`.

## Beyond the horizon

The horizon now starts again after an outage, or a silence of four fifths of the fleet.

| option | outcome |
| --- | --- |
| Keep only the reports with faults | Not built. At full size nearly every report names a line, and a view needs most of a committee. |
| Take a day of windows | Not built. The list of open windows is stored with each command. At 8,640 that is about 400 KB, so the backlog would write some 10 GB. |
| Take 1,080 windows | Chosen. At full size the leader's tallies would take about 180 MB, so it frees those older than the horizon between their turns. |

Those sizes are worked out, and not measured. To go further, open windows need keys of their own.

## One bound for a committee and an outage

A single committee that was cut off still lost all but its last 15 minutes.

| option | outcome |
| --- | --- |
| Wait 1,080 windows for any absent report | Not built. One liar could keep every window open for 3 hours. |
| End on time, and open an addendum again when a report comes | Not built. Readers stop at `final`. |
| Start the horizon again whenever half of a committee is silent | Chosen. Liars alone cannot cause that. |

So a dead committee keeps up to 1,170 windows open. Their turns slow down to one in 2 minutes, and a follower reads about 20 addenda a second at most. The rule pauses while over 90 epochs are kept, or an edit in every window would take 1.4 GB, as worked out from the figure below.

## When an outage's list ends

A dead minority kept an outage's list open for 270 s.

| option | outcome |
| --- | --- |
| End it at the cutoff, like any other | Not built, for the reason under "Which lists still wait". So a committee that dies in an outage still defers a minute of live lists: at their deadline it looks just like one that is back after 36 s. |
| After a minute, wait only for committees with no view | Failed two tests. With collectors returning over 3 minutes, all 8 lists ended incomplete. So did one that hung on a lone collector with a backlog. |
| Wait a minute from the last new report | Failed the second of those: that collector was sending reports which no list needed. |
| That, or while an absent collector shows life, or none of its committee does | Chosen. |

## What it costs

- A program must read one more answer to hear of faults that collectors prove after the cutoff.
- A liar on whose report a line hangs can keep addenda open. Its committee then keeps a horizon of reports, and a period's report is final 15 minutes later.
- Each open window keeps its epoch. At 2 million lines that measured 1.2 MiB for an edit of 20 lines, so about 110 MiB on each replica if every window of a horizon has one.
- A report that comes 5 to 15 minutes after an outage is now in the addendum, where 0.5.0 could have had it in the list.
