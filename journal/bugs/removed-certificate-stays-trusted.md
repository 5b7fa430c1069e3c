# Readers and collectors trusted a removed aggregator's certificate

**Found by** the project's own audit.

**How it showed.** Whoever had a removed aggregator's key, and could take a reader's or a collector's traffic, could pose as the cluster for up to three years.

**Cause.** Both checked only that the cluster's authority had signed the certificate.

**Fix.** A removal adds the line `Removed aggregator: N` to the operator's `ca.pem`. The Go client, and so every command, and collectors refuse that index. No index is used twice, so this covers renewed certificates too.
Assignments carry the same list, so a running collector needs no new file. It checks before it acts on any frame, which also ends a link that was open before the removal.

**Test.** `TestWhoeverHasTheNewCAFileRefusesARemovedAggregator`, `TestARunningCollectorRefusesARemovedAggregatorAtAnothersAddress` and `TestEveryAggregatorIsReplacedUnderLoad`.
On real processes, `status` refused the removed aggregator, and curl and Python still read the file.

**What failed on the way.** A list in `cluster.json` would miss `--ca` and programs that use the client. A real revocation list needs serial numbers, which nobody has kept for renewed certificates.
Letting readers learn the list from answers was rejected. It would help only until a reader restarts, and a thief who answers first could name the honest aggregators.
For that reason a collector does not save the list either: one such answer would lock it out for good.
A tester of the fixes found that one which 4fb5333 had removed could not be listed, once its folder was wiped. So `status` now has the list too, and each change of aggregators copies it to `ca.pem`: `TestTheCAFileLearnsOfRemovalsThatTheFolderHasForgotten`.

**Still open.** A client that has heard nothing since the removal cannot tell the thief from the cluster: the thief has all that the aggregator had, and chooses what the client hears.
Only certificates that expire within hours would end that, and they need the authority's key online. Readers now [ask their other addresses first](reader-sends-token-to-removed-aggregator.md).

**Cost.** None. If a restore brings a removed aggregator back, since every `revoked.json` was lost, readers refuse it until it is removed again or its line is deleted.
