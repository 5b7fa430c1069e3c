# Outages of a minute were only blind under a low stated limit

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** With a limit of 1 and three collectors, an outage of 65 s raised no alert, and a dead line alerted 50 s later than in 0.5.0.

**Cause.** The fix for [small floods](small-flood-under-stated-limit.md) asked for 21 lost probes from each.

**Fix.** It was undone. It cost every such outage its page, and a liar needed only 10 pings a second instead of 4.

**Test.** `TestAnOutageOfTwelveTurnsAlertsUnderALowStatedLimit`.

**Cost.** Small floods are a known issue again.
