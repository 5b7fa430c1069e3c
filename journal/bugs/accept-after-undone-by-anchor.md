# An anchor kept undoing `accept_after`

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). 0.5.0 has it too.

**How it showed.** A line that moved, lost its baselines or got a new config during a change of level was accepted for a window, and then alerted again, for ever.

**Cause.** The accepted series was checked against its old anchor, as a new one is.

**Fix.** It counts as the collector's own, if its alerts were reported.

**Tests.** `TestAcceptAfterHoldsForALineThatIsBeingChecked`.
