# The list of windows hid late alerts (U7)

Found by the tester of the console.

**How it showed.** A window whose only alert was late showed 0.

**Cause.** The listing had no such count.

**Fix.** `/v1/windows?late=true` gives it, and the list shows it.

**Test.** `TestTheListOfWindowsCountsLateAlerts`.

**Cost.** None.
