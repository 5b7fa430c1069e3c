# A link that was down never alerted if a label followed its name

Found by a tester of reported problems.

**How it showed.** `snmp_ifOperStatus_dsl0` went from 1 to 2, with no alert.

**Cause.** The patterns for names match at the end, where `--metric-label` puts the label.

**Fix.** `stemOf` cuts off what follows a well-known ending, unless it is a word such as `total` or `changes`. That holds for probes, errors, decibels and delays too.

**Test.** `TestALabelAfterANameChangesNothing`, `TestALinkWithALabelAlertsWhenItIsDown`.

**Cost.** A label whose value is such a word is still not seen as one.
