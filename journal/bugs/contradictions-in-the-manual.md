# The manual contradicted itself and the code

Found by the reviewer of the promises.

**How it showed.** openapi.yaml lacked `poll_windows`, `faulty`, `accepted` and `addresses`, and misdescribed `force` and a report's 409. The Debian package said to upgrade one aggregator at a time. Smaller ones were about late lists, stolen keys, evidence, the `address` column, memory and the rule's *s*.

**Cause.** Each text was left behind by a change.

**Fix.** Each now says what the code does.

**Test.** `TestOpenAPIHasEveryFieldOfAnAssignment`. The rest is prose.

**Cost.** None.
