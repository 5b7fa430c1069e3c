# After a restore at other addresses, running collectors never found the cluster

**Found by** the tester of the operator's tools.

**How it showed.** Every line stayed blind until each collector was restarted.

**Cause.** A collector read `cluster.json` only at its start.

**Fix.** While it has no link at all, it reads the file every 5 s, and tries any new address. The manual adds the `admin renew` that new hosts need.

**Test.** `TestACollectorWithoutALinkTriesNewSeeds`.

**Cost.** None.
