# Traffic that came back lower went on alerting

It was a known issue.

**How it showed.** After a fall of an hour, traffic at 80% of its old rate alerted.

**Cause.** Demand had changed while the baseline stood still.

**Fix.** Traffic that is mostly back is blind for a day, in which its cycle can bring it back to a level that it has had. Then it alerts.

**Tests.** `TestTrafficThatComesBackLowerAlertsOnlyAfterADay`.

**Cost.** A partial repair is blind for that day. Its incident stays open.
