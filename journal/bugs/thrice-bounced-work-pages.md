# Finished work paged if it had bounced its lines three times

**Found by** the second tester of paging.

**How it showed.** The lines were repaired within their silence, but still blind at its end, and paged.

**Cause.** From its third outage, a line has no verdict for some minutes. The notifier took that for a fault.

**Fix.** Lines that have been blind ever since their collectors said that they work are excused, for up to 60 windows after the silence. An alert, or a line that goes blind anew, pages at once.

**Test.** `TestFinishedWorkDoesNotPageIfItBouncedItsLinesThreeTimes`.

**Cost.** A poller that dies in that pause pages up to 10 minutes later. Collectors are asked once a minute, so a repair in the silence's last minute can still page.
