# A line whose route was withdrawn never alerted

Found by the tester of the collector.

**How it showed.** It was blind, or healthy if it had another metric.

**Cause.** A probe that failed with "no route" gave no sample. For the healthy verdict, see [the stopped probe](report-probe-stops-reads-healthy.md).

**Fix.** Such a probe is lost, if the collector's own network works. Unreachable, blackhole and prohibit routes count too.

**Test.** `TestALineWithNoRouteLosesItsProbes`.

**Cost.** With no route to any line, the lines are blind. That looks the same as the collector's own link being down.
