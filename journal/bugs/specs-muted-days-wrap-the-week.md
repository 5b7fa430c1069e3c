# Muted days that wrap were read as none

A tester found it by reading Alertmanager's changes in 0.35.

**How it showed.** With `saturday:sunday`, a page's end was sent in the muted hours and dropped, so it stayed open at the pager.

**Cause.** A range had to ascend.

**Fix.** Ranges of weekdays and of months may wrap. Those of years and of a month's days may not.

**Test.** `TestAnyRangeOfWeekdaysOrMonthsRunsOnFromItsFirstToItsLast`. No Alertmanager that takes such ranges was run: a proxy rewrote 0.25's status.

**Cost.** None.
