# A faulty line that moved alone outvoted its own reserve

Found by the tester of the moves.

**How it showed.** A line was retired, lost 12 dB, and was added again to another committee. It read healthy for good. So did a committee's only fibre line, when its dead collectors were replaced.

**Cause.** A reserve is dropped if most new lines are unlike theirs, since the poller may read other units. The line counted itself, so one of one was most.

**Fix.** It takes most of at least three other lines. Lines that come together may share a fault, so unless somebody sees the line well, those that the collector was already testing count as alike.

**Test.** `TestNewLinesThatAreAllFaultyDoNotOutvoteTheirReserves`.

**Cost.** If a poller does read other units, and only a few lines show it, those that nobody else can judge alert until they are accepted.
