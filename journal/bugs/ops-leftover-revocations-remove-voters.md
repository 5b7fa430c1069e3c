# A leftover revoked.json removed a new cluster's voters

Found by a second tester of the operator's tools.

**How it showed.** One machine's file from a trial cluster cost the new cluster an aggregator of the same index, for good.

**Cause.** The file did not say whose it was, and the fix for restores acted on its aggregators too.

**Fix.** [Each entry names its cluster](ops-revocations-of-another-cluster.md).

**Test.** `TestOnlyThisClustersRevocationsCount`.

**Cost.** None.
