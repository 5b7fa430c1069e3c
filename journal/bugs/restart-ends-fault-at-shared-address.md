# A restart let a shared address end an older fault

Found by the test of the fixes to the inventory.

**How it showed.** A dead line was given a shared address. Once its collectors restarted or were replaced, another line's answers ended its fault.

**Cause.** A collector listed the faults that answers must not end, and only in memory. Knowing nothing was the unsafe side.

**Fix.** It now lists the lines that have been free of faults at a shared address. That is saved in `doubts.json`, and is agreed on like an anchor, so later collectors get it too.
A mark on the probe's own anchor would have changed the log's format.

**Test.** `TestASharedAddressEndsOnlyItsOwnOutageWhoeverAsksIt`.

**Cost.** One more anchor for each such line. If a committee is evacuated during the address's outage, or replaced before that anchor is stored, the incident needs an `accept`.
