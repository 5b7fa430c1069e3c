# Abandoned windows took reports while an earlier list was open

**Found by** the tester of the record.

**How it showed.** After an outage of hours, programs that report in JSON got a 202 for each stale report. No current window was decided for minutes, and up to 21 of 87 windows within the horizon lost their clear fault.

**Cause.** Any window with a set took reports until it was final, and an open list kept the abandoned windows after it from being final. Those reports counted as a backlog, which kept the list open.

**Fix.** Beyond the horizon, only a window whose own list is open takes reports.

**Test.** `TestBeyondTheHorizonOnlyAnOpenListTakesReports`. The tester's script loses none of the 87, after outages of 2 and 6 hours.

**What is left.** The 409 names no later window until the open list is final, so such programs spend its 10 s on stale reports. After 6 hours, all 87 alerts came in late lists.
