# A write was confirmed although its samples were dropped

Found by the project's own audit and notes.

**How it showed.** An Influx write of late or early samples got 204.

**Cause.** Only remote write looked at what the collector had lost.

**Fix.** Both answer 400 for it.

**Test.** `TestPromptSamplesAreTakenWhateverTheLag`, `TestWhatIsReplayedAtAStartCountsInTheFirstWindow`.

**Cost.** Samples of lines and metrics that a collector does not test still get 2xx, for the reasons in [feed-series](../feed-series.md). The compliance suite was not run again.
