# Lines that return first from a cut hide the others' weaker light

A tester found it with `backtest`: core5-late-lines-hide-ports-step. **It is open,** and 0.7.0 misses that step too.

**How it showed.** Of 24 lines that were cut for 8 minutes, nine came back with their old light. The others came a poll later and 1 dB weaker. The port got no ticket.

**Cause.** A pool's pause ends at its first test with no step, for which a third of its lines are enough. The others' pauses are then their own, so they begin afresh.

**Why it was left.** Holding the pause open for some polls was the earlier rule, and [hid a step just after it](fixes-of-doubtful-evidence-tested.md). No other fix was tried. Each line's own test still finds a larger fall.

**Test.** `TestKnownIssueLinesThatReturnBeforeTheWeakerOnesHideAPortsStep`.
