# A lull ended the wait for a backlog's reports (K3)

**Found by** the project's own audit and notes.

**How it showed.** After an outage on 720 machines, up to half of the lines were undecided in five windows, and weak faults were lost.

**Cause.** Owners stopped on a lull, and collectors come back in waves. [Waiting for four fifths](../turnout.md) still went without the last fifth.

**Fix.** A window that is past its deadline waits for all its reports, or for a whole cutoff.

**Tests.** `TestABacklogWaitsForItsLastCollectors`, `TestALullAfterAnOutageIsNotTheEndOfTheReports`. At full size on one busy machine, three aggregators were paused for 75 s. Each of the seven deferred windows had over 11,600 reports, and at most two undecided lines. The first window after the backlog had 10,790, and 10,515 undecided lines; none of its clear faults was missed.

**Cost.** With one collector dead, the backlog and its pages come 10 s after the outage ends.
