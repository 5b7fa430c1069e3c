# Liars could play a fault down in its hand-over

Found by the developer of the moves, by reading.

**How it showed.** In a unit test, two of five members lied and one honest member gave no answer. The liars gave the true level, but said that the metric was not alerting, not past its limit, had stopped, or had no usual rate of errors.
The result was complete, and had what they said. It would have replaced a true one in the log.
An heir then waits for no sample of that metric, and learns a rise of rare errors unless the line has a reserve. This was not tried on real processes.

**Cause.** These went by half of the answers, or were left out if no majority had them. Liars can be half of those who answer, and can answer first.

**Fix.** A result is complete only if a majority of the committee agree on whether each metric is alerting, and on whether it is failing. A metric has stopped, or shows no rise of errors, only if a majority say so.
An incomplete result keeps its poll open, and replaces no complete one.

**The same mistake in reserves.** Such liars could erase a reserve's rate of errors, its beat or its units. While a member is silent, a level that would lose one of these now stays as it was, unless a majority lack it too.

**Test.** `TestLiarsCannotPlayAFaultDown` and `TestLiarsCannotThinOutAReserve`.

**Cost.** None if all members answer. If some are silent and the rest are split on a fault, its first hand-over is incomplete until they agree.

**An option that was dropped.** Taking a metric for alerting unless a majority deny it would never be incomplete. But liars could then raise alerts at an heir.
