# A fault made collectors pass a right limit

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** A line that was down for 35 s of its trial later got 75 pings a second, against a stated 5. In simulation, escorts also passed a limit by up to 4% in some windows.

**Cause.** The trial took one outage for a limit. Escorts left no slack for the uneven times of fast probes.

**Fix.** A trial also needs losses outside its longest silence, and a loss that escorts prove counts against its calm turns. Escorts leave 4% of the limit unused.

**Test.** `TestAFaultInTheTrialOfARightLimitDoesNotLiftIt`.

**Cost.** A member that gets almost no answer believes a wrong limit. By chance, partial loss can still lift a right one.
