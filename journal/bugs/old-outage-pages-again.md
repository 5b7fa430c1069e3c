# An outage that was found over an hour later paged again and again

**Found by** a tester of the fix that pages for past outages. 0.5.0 never paged for them.

**How it showed.** The cluster was down for 520 windows, and a node failed and came back early in that time. As the backlog came, a real Alertmanager got a page for each of several incidents.

**Cause.** The tracker forgets an incident 360 windows after its end. The end of a past one is its fault's, so it was forgotten as it resolved, and the next late alert was news.

**Fix.** A past incident also has `Closed`, the time at which it resolved. The tracker, the index that a new leader reads, and expiry count from that. Stored incidents lack it, and keep their keys.

**Tests.** `TestAnOutageOfHoursAgoIsOneIncidentThoughItsBacklogComesSlowly` had 4 pages, or 50 incidents if the work was silenced. `TestANewLeaderDoesNotRingAgainForAnOutageOfHoursAgo` had 2 pages.

**Cost.** One optional field in an incident's row.
