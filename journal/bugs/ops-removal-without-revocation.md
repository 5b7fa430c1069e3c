# An interrupted removal did not revoke

Found by the tester of the operator's tools.

**How it showed.** Ctrl-C during `remove-aggregator` left the machine's certificate valid, and the command could not be repeated.

**Cause.** The revocation was a second entry, made under the request's context.

**Fix.** The wish to remove is committed first. Every leader revokes an aggregator that has such a mark and is no member, as in [the refused removal](core-refused-removal-happens.md). The command also accepts an index that only the operator's folder still lists.

**Test.** `TestAnInterruptedRemovalStillRevokes`.

**On the way.** At first the aggregator that took the request waited to hear of the revocation. One that was removing itself never does, so the leader now finishes the job.

**Cost.** None.
