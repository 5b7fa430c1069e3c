# One lost walk ended a power cut

**Found by** a tester, as `report-lost-walk-ends-power-cut`.

**How it showed.** After a walk timed out, 16 lines without power alerted for a window, and their incident resolved.

**Cause.** A state that was overdue counted as up, so the next poll began a new outage, whose cause was awaited.

**Fix.** Unknown is a third condition, which begins and ends nothing.

**Test.** `TestAFailedQueryIsALostPoll`, and `TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts`.

**Cost.** None was found.
