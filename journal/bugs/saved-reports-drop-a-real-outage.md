# Saved reports drop a real outage of a line that gets a new address

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A line was dead for 50 s of an outage, and came back at a new, dated address. If its collectors had restarted, or the outage was longer than the horizon, it had no alert.

**Cause.** A saved report dropped every verdict on a line with another address, even one that did not rest on probes.

**Fix.** It keeps when each silence began, and when the collector last heard the cluster. A new address explains only a silence that began as the line can have moved, as in a running collector.

**Test.** `TestASavedReportBlamesNoLineForItsOldAddress`.

**Cost.** A saved report takes 28 bytes for each silent line, where it took 8.
