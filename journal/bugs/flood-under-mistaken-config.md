# A flood that began under a mistaken config was learnt

Found in the list of known issues.

**How it showed.** It read healthy once the config was undone.

**Cause.** Only gauges' levels were noted at a change of config.

**Fix.** Those of errors are too.

**Tests.** `TestAFloodThatBeginsUnderAMistakenConfigIsNotLearnt`.

**Still open.** Traffic is left out, since it moves with the time of day: `TestKnownIssueAFallInTrafficThatBeginsUnderAMistakenConfigIsLearnt`.
