# Old reports on new links pass the limit on requests

A lead from earlier work, which the developer of the core reproduced in a unit test. It is open, and was not run on real processes.

**How it shows.** Each new link can carry one report for each window of twice the horizon, and none counts as a request. With 10 s windows and three links a window, that is about 540 where the limit is 64.
No delay was shown. The frames are still charged to the [processor's budget](../cpu-budget.md), and are not held.

**Cause.** An honest collector sends its whole backlog on each new link, and cannot know which windows are final. Charging for those delayed its next report.

**Why it is open.** No fix was tried. Left to try: excuse each window once for a collector, as for JSON, and not once for a link. That would charge an honest one whose links keep failing.

**Test.** `TestKnownIssueOldReportsOnNewLinksPassTheLimitOnRequests`.
