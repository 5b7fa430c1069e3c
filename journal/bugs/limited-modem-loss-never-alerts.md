# Partial loss on a limited modem never alerted

**Found by** the project's own tests, as a known issue.

**How it showed.** A line that lost 30% stayed blind for good, and beside liars read healthy at times.

**Cause.** A member could not tell the line's loss from that of a modem whose answers somebody had used up.

**Fix.** [Escorts](../probing-escorts.md) tell them apart.

**Test.** `TestPartialLossOnALimitedModemAlertsUntilItsRepair` and `TestNoFloodOrReorderingPassesForPartialLoss`.

**Cost.** Up to four more pings a turn while a line is in doubt. Loss in bursts, with TCP, or on the way back from the strictest modem is still only blind. On that modem other loss takes hours.
