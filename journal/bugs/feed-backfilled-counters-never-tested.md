# A counter's backlog was never tested if newer totals came first

Case: `feed-backfilled-counters-never-tested`. A tester found it during this round, and 0.7.0 has it.

**How it showed.** A poller resumed with live polls, and sent its backlog a window later. A flood of errors and a stop of traffic in that backlog never alerted.

**Cause.** A counter's overtaken samples were passed over, since its later totals include them. But no rate is taken across a long gap.

**Fix.** A counter remembers the three longest gaps of its last minute, with the totals at their ends. Samples that fill one are tested on a copy of the series, and the gap shrinks. So a write that is sent again raises no second alert.
To test every overtaken sample, as a gauge's are, would have needed a list of the tested ones for each counter.

**Test.** `TestACountersBacklogIsTestedOnceThoughNewerTotalsCameFirst`.

**Cost.** Up to 96 bytes for a counter that has had gaps. They are not saved, so a restart between the live polls and the backlog forgets them.
A delta sum's backlog is still refused after a long gap, and the log says so.
`BenchmarkWindow` took 107, 103 and 103 ns a sample before, and 103, 125 and 104 after, in turns on a busy machine. It has no late samples.
