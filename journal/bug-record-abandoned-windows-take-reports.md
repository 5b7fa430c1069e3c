# Abandoned windows took reports while an earlier list was open

**Found by** the tester of the record.

**How it showed.** After an outage of hours, programs that report in JSON got a 202 for each stale report. No current window was decided for minutes, and up to 21 of 87 windows within the horizon lost their clear fault.

**Cause.** Any window with a set took reports until it was final, and an open list kept the abandoned windows after it from being final. Those reports counted as a backlog, which kept the list open.

**Fix.** Beyond the horizon, only a window whose own list is open takes reports.

**Test.** `TestBeyondTheHorizonOnlyAnOpenListTakesReports`.
