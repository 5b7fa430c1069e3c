# `verify` passed a replica that was empty

**Found by** the tester of the operator's tools.

**How it showed.** It exited with 0 while one replica, or every one, held nothing and answered 503.

**Cause.** A replica counted as recovering only if its own status listed it, and one without a window was skipped.

**Fix.** A replica passes only if some window of it was compared, or if it serves and the cluster has no window yet. `--last` reaches back to the replica that is furthest behind. Every member that any status names must itself answer.

**Test.** `TestVerifyFailsWhileEveryDiskIsEmpty`, `TestVerifyFailsAReplicaOfWhichItChecksNothing` and `TestVerifyOfTheLastWindowsReachesAReplicaThatIsBehind`.

**Cost.** `--last N` checks more than N windows while a replica lags.
