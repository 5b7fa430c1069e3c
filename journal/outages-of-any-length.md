# Outages and cuts of any length

## The problem

Faults from before the last 8,640 windows of an outage, or of a committee's cut, were never recorded. Two things set that bound, and neither was a disk:

- Every command copies the list of missed windows, and every step of the leader goes through it.
- A collector kept each waiting report in memory, and in a file of its own.

A second loss came from the same cuts. The cluster forgets old lists of lines. A collector that named one put its report on its present list, and so dropped the faults of lines that had been retired meanwhile.

## Options for the cluster

| option | outcome |
| --- | --- |
| Raise the bound again | Not built. The work grows with its square: a month's backlog would copy about 16 MB in each of 260,000 commands. |
| Collectors send spells of clear faults by name, into a record of their own | Not built. It needs a second merge, a second kind of alert for every reader, and the seats of old epochs from the disk. |
| Keep old missed windows as runs | Chosen. A *shelf* is a span with one entry for all its windows. The first 32 to 256 that wait for the same committees keep entries and take turns. As those end, the next 128 come down. So the leader needs no word that a committee is back. |

Runs stay few only if their windows wait for the same committees. So a window of over a day stops waiting for minorities, as it did before, and is marked so that it never says `complete`.
We first meant to merge neighbours by the union of their committees. Then no entry waits for all that the shelf does, and its windows go up and down for ever.

## Options for the collector

| option | outcome |
| --- | --- |
| Keep them all in memory, within 32 MiB | Built, for collectors with no disk. That is over ten calm days, but only hours of a storm. |
| Append to a file | Not built. A torn end needs repair, and misdated reports a rewrite. |
| Write 360 at a time into a file that never changes | Chosen. A correction of the time renames it. The oldest go when the disk is down to its reserve. |

## Options for forgotten lists

| option | outcome |
| --- | --- |
| Keep former epochs for longer | Not built. Any bound is memory's again. |
| Send the whole old list once on each link | Not built. Liars could have 50 KB kept on each of their links. |
| Send the outliers among the lines that have left, by a hash of their names | Chosen. It is empty in most windows, and works whatever the cluster has forgotten. |

Former epochs stay, since collectors of 0.6.0 need them.

## Measurements

In simulation, with 200 lines that are all faulty:

- After an outage of 9,330 windows every fault is recorded, and the first live set is on time: `TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow`.
- `TestAListThatTheClusterHasForgottenLosesNoFaultOfALineRetiredSince` fails without the leavers.

None of this has run at full size.

## What it costs

- Beside a dead committee, nothing expires and no period's report is final until that is replaced, or its windows pass the retention. That used to end after a day.
- A cluster that was off for a month, or whose time has jumped as far, asks for each of those windows in the background.
- The epochs of waiting windows are still in memory. So a cut of over a day is followed back through only 8,730 edits or 16 moves.
- Live sets wait while an outage's windows are deferred. With 1.3 million of them and 100 lines, that went about a fifth slower than abandoning them, in one run of five voters on two cores.
