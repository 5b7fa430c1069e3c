# A restore ended the fault of a line that was added after the backup

Found by the tester of the operator's tools.

**How it showed.** The repeated `apply` brought the line back as a new one, and its fault was learnt.

**Cause.** The restored log knew neither the line nor its fault. The collectors dropped its baselines when it left them.

**Fix.** A collector keeps what it would have handed over for each line that leaves, for 7 days, and saves that. It tests a line that comes back against it, unless the line was accepted since or another committee sees it well.
The cluster now tells collectors that a line is blind if no window has covered it: one that is only staged, or any just after a restore.

**Test.** `TestAFaultyLineThatComesBackAlertsThoughTheClusterHasForgottenIt` and `TestALineThatNoWindowHasCoveredIsToldAsBlind`.

**Cost.** After a move, a collector holds and saves about 150 bytes for each metric of each line that left. That is an estimate.
