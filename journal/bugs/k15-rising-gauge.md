# A gauge that had only risen fell unseen (K15)

Found by the project's own trials.

**How it showed.** A count of registered terminals grew slowly, and then fell from 500. The line read as healthy.

**Cause.** A series that only rises is read as a counter, and any fall as its restart.

**Fix.** A name such as `registered_onts` now shows that it is a gauge.

**Test.** `TestAGaugeThatHasOnlyRisenAlertsIfItsNameShowsItsKind`.

**What failed.** A fall that ended far above all that the series had ever gained was also taken to show it. `audit/trial` then found healthy counters of bursty errors that alerted for good (story `any-kind`, seed 123). That rule was undone.

**Still open.** Under an unknown name, a fall looks like a counter's restart: `TestKnownIssueAGaugeThatHasOnlyRisenFallsUnseen`, which now uses such a name.
