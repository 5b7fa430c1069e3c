# A new cluster took over an earlier one's revocations

Found by the tester of the operator's tools.

**How it showed.** A leftover `revoked.json` made a new cluster revoke its own collectors of the same names.

**Cause.** The file did not say whose it was.

**Fix.** Each entry names its cluster. One that 4fb5333 wrote names none, and counts unless it is from over a minute before this cluster's first window.

**Test.** `TestOnlyThisClustersRevocationsCount`.

**Cost.** A new field in each entry. Older programs ignore it, so the way back still works.
