# An evacuated line stayed blind after a repair that moved no baseline

Found by the tester of the moves.

**How it showed.** One line lost 40% of its probes, one had a signal of 0, and one's traffic had stopped. They were evacuated, and repaired 100 windows later. All stayed blind.

**Cause.** Only a baseline that improved counted as a repair. A loss needs none, and the other two faults start none.

**Fix.** These count as [faults that need no baseline](loss-ends-level-fault-after-evacuation.md): a loss that is clear before the line has been calm for 32 windows and 20 probes, and a level that gets its first true reading.
The line is healthy once they end, unless another level looks faulty.

**Test.** `TestALineWithNoBaselinesRecoversFromAFaultThatHasNoLevel`, and `TestALaterOutageEndsNoFaultWhoseBaselinesAreLost` for the other side.

**Cost.** If nobody knows which metric a fault is in, and its level is like some healthy line's, an outage in those first windows can pass for the fault. It used to in the first 20.

**Errors that varied.** The tester of this fix found that they stayed blind too. An improvement had to be five times the faulty level's noise, which even a fall to zero was not.
A fall to a tenth now counts, for what is bad when high: `TestTheEndOfErrorsThatVariedIsARepair`.
