# The score made late alerts look 35 s late

Found by [the third test at full size](../size-third-test.md), whose median for late alerts was 35.0 s.

**Cause.** One reader took the late lists in order, and waited 45 s for a missed window's. The next window's alerts were timed when it got to them.

**Fix.** Each list is read from its own window's close. **Test.** `TestAnOpenListDelaysNoLaterWindowsLateAlerts`.
