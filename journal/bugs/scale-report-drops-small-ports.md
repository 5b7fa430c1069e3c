# Half of a committee's small ports never alerted

A tester found it with 80 degraded ports of four lines, of which the same 42 were listed in every window.

**Cause.** A report had room for a place in every eight lines, and a pool needs only four.

**Fix.** It has room for one entry on each pool. That a dead pool is degraded too gets only what is left.

**Test.** `TestAReportHasRoomForAllOfItsSmallPorts`, which was `TestKnownIssueAReportHasNoRoomForAllOfItsSmallPorts`.

**Cost.** The largest report that an aggregator takes grows from 4 bytes a line to 5, and so does what it may hold for a collector with over about 3,300 lines. Older aggregators refuse a report with so many places, but they are upgraded first.
