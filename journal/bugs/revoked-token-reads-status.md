# A cut-off aggregator served its status to a revoked token for ever (K28)

**Found by** the project's own audit.

**How it showed.** Other reads ended after 10 minutes without a majority. `status` did not.

**Cause.** It was exempt, since it is how an operator finds the missing voters, and `vouch` begins with it.

**Fix.** It has the same bound, with two exceptions that keep it of use. It works while most voters answer, even with no leader: it swaps `revoked.json` with them first, so it knows every confirmed revocation.
And it works for 10 minutes after a start, which the holder of a token cannot cause. The refusal names the voters that do not answer, and the file `alone` lifts it.

**Test.** `TestACutOffAggregatorStopsServingStatusToARevokedToken` and `TestStatusAndVouchEndALongOutage`.

**What failed on the way.** A status without its windows and counts would read as a cluster that has none.

**Cost.** Over 10 minutes into an outage of the majority, `status` gives only the missing voters.
