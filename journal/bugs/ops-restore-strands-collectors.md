# A restore sent collectors to the backup's aggregators

**Found by** the tester of the operator's tools.

**How it showed.** All aggregators had been replaced since the backup. Collectors that linked just as the cluster resumed were given the old addresses, hung up, and never came back.

**Cause.** The state's list of aggregators was brought up to date one commit after `Resume`.

**Fix.** It is committed first.

The test showed a second way to the same end. A collector hears of new aggregators only with its next report or ping, so replacing a sole aggregator within a window stranded it. Real processes showed that too.
The commands now wait, for 30 s at most, while the aggregator that leaves has more links than all the others.

**Test.** `TestARestoreSendsNoCollectorToTheBackupsAggregators` and `TestARemovalWaitsUntilCollectorsKnowAnotherAggregator`.

**Cost.** One commit before a restore resumes, and one more `status` for a removal. A collector that is down while all its aggregators are replaced still needs the new `cluster.json`.
