# A dead minority keeps an outage's list open for minutes

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A line hung on collectors that had died in an outage, and its list ended 270 s after that.

**Cause.** A list gave up early only on a silent majority. It never asked whether the absent collectors were alive.

**Fix.** It waits [while collectors are still coming back](../addendum.md#when-an-outages-list-ends). Its addendum takes the rest.

**Test.** `TestADeadMinorityKeepsAnOutagesListOpenForOnlyAMinute`.

**Cost.** The fault of a minority that returns over a minute after all others is in the addendum, and not in the list.
