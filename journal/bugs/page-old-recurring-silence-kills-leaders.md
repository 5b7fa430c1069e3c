# A far date with a recurring silence took all of an aggregator's memory

Cases: `page-old-recurring-silence-kills-leaders`, `client-far-report-kills-aggregators`. Testers found both on 0.7.0.

**How it showed.** A daily silence from the year 1027 made each leader in turn grow until it was killed, also after restarts and after the silence was lifted.
A reader's report up to 9999 did the same to every aggregator that the command tried, if any silence recurred.

**Cause.** A `time.Duration` saturates at 292 years. `Silence.turn` took one such step from the silence's start, so it never reached a later time, and `Turns` appended the same turn without end.
Even with the right arithmetic, a report lists every turn of its period: 2.9 million for each daily silence, up to 9999.

**Fix.** `turn` takes as many steps as it needs, at most 35. So a stored silence of any year now works, and none needs to be migrated or refused. A folder in which 0.7.0 had stored one was started on the new build, and paged.
A report refuses at once a period that reaches over 400 days past the last window while a silence recurs there. The past is bounded by the retention.
Counting the future as unmeasured whatever is planned would have needed no refusal. But the manual puts planned silences first, and a test relies on that.

**Tests.** `TestASilenceRecursAtItsHourFromAnyYear` (seeded), `TestAReportDoesNotFollowASilenceThatRecursForCenturies`.

**Cost.** That refusal.
