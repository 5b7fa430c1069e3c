# A fault that began under a mistaken config stayed learnt

**Found by** the tester of the collectors.

**How it showed.** A margin fell by 12 dB while its metric was ignored or tolerated. It read healthy for good once the config was undone.

**Cause.** Only series that were already faulty were remembered at a change.

**Fix.** The levels of healthy gauges are noted too, and come back if the change is undone within a day.

**Test.** `TestAFaultThatBeginsUnderAMistakenConfigAlertsOnceThatIsUndone`, `TestAFaultThatBeginsUnderAMistakenConfigIsNotLearnt`.

**Cost.** A small record for each gauge of a changed metric, for a day. Counters and errors are not covered.
