# An edit could not say when a lease began

**Found by** review of the known issues.

**How it showed.** A line that was leased its old address again stayed displaced. And one that died in an outage of the aggregators, and returned at a new address, was only blind.

**Cause.** Each has the same edits and probes as a harmless case: a repeated record, and a line that moved at the outage's start.

**Fix.** A put may have `address_since`. Of two dated claims to an address the later wins, in whatever order they come. After an outage, only the silences that began at most 10 s before the lease, and the windows after it, are retracted.

A dated put of an unchanged address does not beat an undated owner. Otherwise a feed that began to send dates would hand each dead line its old address, until the owner's record came.

**Tests.** `TestAPingVouchesOnlyForTheLineWithTheLatestLease` and `TestADatedLeaseKeepsTheAlertsOfALineThatDiedInAnOutage`.
With no date both cases are still blind: `TestLimitAnUndatedPutCannotWinAnAddressBack` and `TestLimitALineThatDiesInAnOutageAndReturnsAtANewAddressIsOnlyBlind`.

**Cost.** Six stored bytes for each dated line, and a number in its assignments. No label can be named `address_since`. Exports leave it out, and an empty cell changes nothing.
