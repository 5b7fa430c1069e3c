# Starved aggregators deferred windows and lost clear faults (K23)

**Found by** the project's own audit and notes.

**How it showed.** With several clusters on three busy cores, windows were deferred beside a majority, and clear faults were lost.

**Cause.** Not proven for the lost faults. A leader that took slow peers for silent, and a backlog that ended on a lull, would each lose them.

**Fix.** [A leader waits for most voters](core-deaf-leader-drops-weak-faults.md), and [a late window for its reports](k3-lull-ends-backlog.md). One run of `audit chaos --seed 25824`, with four clusters and 16 busy loops on three cores for four minutes, lost none of 19,809 clear faults. It broke `not-deferred` 11 times. The run that had lost faults was harsher, with six clusters and 30 loops, and was not repeated.

**Why no fix is complete.** An aggregator that gets no processor time cannot meet a deadline. `TestKnownIssueStarvedAggregatorsDeferWindows` shows the deferral, and that the faults still alert.

We delayed every note by 0.2 to 14 s, to look for a needless deferral. With all reports in, none was deferred. With a dead committee, the set needs a round trip,
and was published up to 7 s each way. Its late list has 5 s for one after the cutoff, and was published up to 2 s each way. To ask less would be to go without reports that were taken.

**Cost.** None of its own.
