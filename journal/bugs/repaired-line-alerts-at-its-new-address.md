# A repaired line alerted again when its address arrived after an outage

**Found by** [the third test of clients' records](../record-third-test.md).

**How it showed.** A line was down in an outage, and came back at a dated address. It was blind from that date, but alerted for two more windows once its collectors had the address.

**Cause.** The reports that were made already were corrected. But the old address's verdict stood until the new one was probed.

**Fix.** Such a line has no verdict until then, and probes since the lease's date are dropped. Its evidence stays, so one lost probe at the new address alerts.
An undated address says nothing of a repair, so there the fault still [stands until the next probe](alert-outlasts-repair-until-next-probe.md).

**Test.** `TestAFaultAtAnAddressThatWasLeftAwaitsAProbeOfTheNewOne`. The real case passed three times of three.

**Cost.** A line that is dead at its new address too is blind until it is probed there.
