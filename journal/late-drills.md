# Drills when a set does not wait

## The problem

Once sets stopped waiting for absent reports ([when-to-stop.md](when-to-stop.md)), five of the admin drills failed on a busy machine. Each demanded no blind line in any window.
We had the drills note every report that their collectors sent, and ran them all twice at a load of up to 145 on 32 cores. That gave 168 windows with blind lines, and a third finding.

| windows | cause | what we did |
| --- | --- | --- |
| 118 | A report with a verdict was sent over 0.1 s late, and up to 3.6 s. Every late list was complete, and had the faults that its set lacked. | Changed the drills' check. |
| 50, of one line | A brief false alert came after a move was scheduled. The new committee had stopped its warm-up reports, so it heard of the alert only with its next ping. It had forgotten seeing it by then, and doubted the line. | Warm-up reports go on until the epoch begins. The news may take `StatusDelay` longer. |
| none | One window with late reports made a committee's lines blind. The planner took them for lines without samples, and gave a seat to a collector that was not running. | It waives a warm-up only for lines that have been blind for a while. |

The second needs windows under 2 s, and the third does not.

## The options for the first

We built only the last.

| option | why, or why not |
| --- | --- |
| Small committees wait longer | Stalls reached 3.6 s. Any wait that covers them lets one dead or lying collector hold up every window. |
| The drills accept any undecided line | A committee that stays silent through a move would pass. So would lines that are blind and not undecided, if those were accepted too. |
| The drills accept only what a late report explains | A blind line must have had a majority of verdicts, one of them sent over 50 ms late. A fault that the set lacks must be undecided, and in a complete late list. |

## Wrong guesses

We took the single blind line for a late report, and then for an inherited baseline that did not fit. A replay of those windows' samples showed neither.

## False alerts

A later run left a third line blind in the drill that wipes all baselines. It had alerted falsely, with an e-value of 1,408, four windows before the wipe, so it had an active fault
and no baseline. That is as documented, and the samples follow the clock, so it could happen on an idle machine too. The drills that lose baselines on purpose now let a line
stay blind if it has alerted and they never broke it. Quieter samples would also have done, but chance alerts had found the second cause above.

## A gauge taken for a counter

`TestAMoveWaitsForAMetricThatIsPolledEveryFiveMinutes` failed once, with one healthy line still cold after 1,505 windows. Its samples are not seeded, and eight more runs passed.
So we fed 20,000 such gauges to one detector. 21 rose seven times in their first eight moves, were taken for counters, and needed 30 to 33 polls to warm up, not 21.
That adds about 300 windows to a step, which fits the failure, although that run's samples are gone.

A series with a fall now needs eleven rises to be a counter, unless its name says so. None of 20,000 was then misread. The test is unchanged.
The price is four more polls to recognise a counter that wraps in its first eight.
