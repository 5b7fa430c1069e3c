# An aggregator that a restore left out kept a valid certificate

**Found by** reading the code.

**How it showed.** The next change of aggregators dropped it from the operator's `cluster.json`, after which no command could revoke it. If its folder had been moved away, a new machine got the same index.

**Cause.** The commands took the cluster's list for the whole truth.

**Fix.** The operator's folder forgets no aggregator before it is revoked. The commands read the members after a barrier, so a replica that lags cannot make a new member look left out.
Revoking at the restore was rejected: one that starts late may hold the only `revoked.json`, and must still be heard.

**Test.** `TestAnAggregatorThatARestoreLeftOutIsRevokedBeforeItIsForgotten`.

**Cost.** One barrier for each command.

The tester of the operator's tools found it too, and that `verify` fails on such an aggregator. That has [its own fix](ops-left-out-aggregator-cannot-be-removed.md).
