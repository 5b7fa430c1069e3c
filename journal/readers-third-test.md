# A third test of readers

Unchanged programs were used as an engineer on call and a programmer would use them.

| what ran | what held |
| --- | --- |
| `audit/outside/views.py`, with three voters and windows of 0.5 s: edits, odd names, silences, cuts, outages, restores and retention | In two runs of 4 and 8 minutes, histories, reports, lists of windows and the network followed from the windows on each voter. Four followers lost and repeated nothing. |
| The reading commands and curl, with mistyped names, times and filters | Most mistakes got a clear refusal. Exports read back unchanged, also as UTF-16. |
| The console in Chromium, 1,280 and 360 pixels wide, through an outage, a restore and retention | No script failed, none of 22 pages overflowed, and all five exports were saved. |
| Once, after the fixes: 71,000 alerts a window, while voters were killed and paused ten times | A follower that was paused too got all 14 windows, and a stream all 20 events. Exports that were not read for 100 s came whole. |

It found [shrinking addenda](bugs/addendum-shrinks-on-cut-replica.md), [hidden late alerts](bugs/alerts-hides-open-list.md), [a follower that hung](bugs/token-newline-hangs-follower.md),
[a frozen page](bugs/network-page-freezes.md), [unrecorded time that read as well](bugs/no-record-reads-well.md), and [six smaller faults](bugs/views-disagree.md).

**The checker's own errors.** Six earlier runs gave false differences. It compared times as text, lost track of an edit that was repeated after a timeout, and read addenda before they were final.

**Seen, and not changed.**

- `inventory list --csv` is not the form of an export. `apply` takes it, with a note, and would replace all labels by one.
- One fault that spans the end of an outage can have two incidents, one of them "found afterwards".
- The API passes over unknown query parameters, and takes the first of a repeated one.
- `quorvet windows` and the console's timeline do not count late alerts.
