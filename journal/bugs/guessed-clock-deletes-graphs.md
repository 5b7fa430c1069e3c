# A wrong clock at a start deletes the graphs

**Found by** a tester of the [start without a cluster](../start-without-a-cluster.md), which caused it.

**How it showed.** Three collectors started with clocks two days ahead, 65 s before they could reach the cluster. Afterwards none had a graph of any line.

**Cause.** The first minute's point began a file, and the writer then deleted all that were too old by the guessed time. A clock that is behind would delete those that seem to be in the future.

**Fix.** No point is written until an aggregator has confirmed the time.

**Test.** `TestNoGraphIsWrittenByAGuessedTime`.

**Cost.** Graphs have a gap from such a start until the first link, as in 0.5.0.
