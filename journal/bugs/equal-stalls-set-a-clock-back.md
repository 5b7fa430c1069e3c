# Two equal stalls set a collector's clock back

**Found by** the developer of the windows, from a lead on [the earlier fix](stalled-collector-sets-its-clock-back.md).

**How it showed.** In simulated time, Statuses that were each held up for 1.6 s left the clock 1.6 s behind. So did two from one long stall, if they were read half a second apart.

**Cause.** Any second Status that agreed confirmed a step back, however long it could have waited itself.

**Fix.** The second must have been asked for after the first was read. It must also come within a second plus half the step, so that its own wait cannot explain the step.

**Tests.** `TestEqualStallsSetNoClockBack`, `TestStatusesFromOneStallDoNotConfirmEachOther`.

**Cost.** A step back of under twice the round trip is not followed, if it is over a second.
