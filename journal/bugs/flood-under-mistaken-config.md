# A flood that began under a mistaken config was learnt

Found in the list of known issues.

**How it showed.** It read healthy once the config was undone.

**Cause.** Only gauges' levels were noted at a change of config.

**Fix.** Those of errors are too.

**Tests.** `TestAFloodThatBeginsUnderAMistakenConfigIsNotLearnt`.

**Later.** Traffic was left out [at first](undone-config-missed-faults.md).
