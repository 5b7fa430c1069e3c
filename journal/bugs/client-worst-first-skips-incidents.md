# Paging by rank skipped and repeated incidents

Found by the tester of the clients.

**How it showed.** When one incident recovered between two pages, it came twice, and an open one came on neither. Suspects, the quarantine and committees paged in the same way.

**Cause.** The cursor was an offset into a list that was sorted afresh.

**Fix.** A ranked list's cursor names what was served, and each page is the top of the rest. Incidents that can no longer change are summed up by the last one's rank. The quarantine and committees page by id.

**Test.** `TestIncidentsThatChangeRankAreEachOnOnePage` and `TestCollectorsThatMoveInAListAreEachOnOnePage`.

**On the way.** The last item's rank alone still repeats one that falls, and skips one that rises. A copy of the list on the aggregator would not survive a failover.

**Cost.** The cursor grows with the changing items served. Past 12 KiB the page is refused with 409, and the reason.
