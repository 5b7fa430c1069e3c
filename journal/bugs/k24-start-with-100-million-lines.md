# With 100 million lines, a start deferred six windows (K24)

**Found by** the project's own [runs with more lines](../starts.md). **It is a limit of size, and is not fixed.**

**How it showed.** The fleet took 73 s to link. Until then every line was blind, and each window was a list of 400 MB. There were twelve elections, and the backlog ended after 140 s. With 50 million lines one window was deferred.

**Cause.** Blind lines are lists of 4 bytes a line from the ranking to the record, and are copied several times. That is still so.

**Why it stays under Limits.** A late window must be labelled `deferred`, and these were. The size is 50 times the one that Quorvet is built for. The cure, bitmaps all the way, is work on speed.

**Test.** None of its own: the case needs 11 GiB for an aggregator, and was not run again. `TestKnownIssueStarvedAggregatorsDeferWindows` shows that aggregators with too much work defer windows, and still alert.
