# Causes that Kafka brought late were dropped, so a power cut paged

A tester found `feed-backlog-drops-causes`.

**How it showed.** Producers were held up for 30 s while 15 lines went off. The lines then alerted for as long as they were off.

**Cause.** Only on-change states were kept if they were too old to test, and a cause may not be one.

**Fix.** A cause counts as of its own time, however late it is. That came with the new rules for causes, and now also holds for what a collector jumps over after a restart or a stall.
The danger is a line that came back and was cut within that stretch. So each line's last life among the old samples is kept, and ends any cause from before it, whichever partition is read first. Counters are no sign of life while a link's change is still to be read.

**Test.** `TestACauseThatKafkaBringsLateCountsForItsOwnOutage`.

**Cost.** Every sample of a backlog now reaches the detector, and not only each series' latest. Fresh samples take one more comparison, off their short cut. `BenchmarkAFedWindow`, timed alternately on a busy machine, took 110, 82 and 101 ms before, and 100, 97 and 99 after. Reading a backlog was not timed.
