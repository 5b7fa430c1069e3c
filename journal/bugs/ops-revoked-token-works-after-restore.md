# A revoked token worked after a restore

Found by the tester of the operator's tools.

**How it showed.** It made changes until the one aggregator with a `revoked.json` served, and for good if that one had been added after the backup.

**Cause.** Only the restoring folder's file was read before the cluster answered. An aggregator that was no member could tell nobody.

**Fix.** Aggregators swap their files' entries over a protocol of its own, which needs no membership. The leader does so before it resumes, and so does any aggregator for as long as it does not serve. A token is checked against the file as well as the log.

**Test.** `TestARevokedTokenIsNotServedForAMomentAfterARestore` and `TestAnAggregatorThatARestoreLeftOutPassesOnItsRevocations`.

**On the way.** If the only file is on a machine that is off, nobody can know of it until that machine starts.

**Cost.** A new protocol, `quorvet-revoked/1`. A restored cluster waits up to 2 s for a member that hangs.
