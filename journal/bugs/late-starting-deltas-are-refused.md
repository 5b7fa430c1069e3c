# Deltas that start a moment late are all refused

**Found by** the tester of the feeds' fixes, on real processes. It came from [the fix for restarting senders](restarting-delta-sender-alerts.md).

**How it showed.** A script's deltas followed on exactly at first, and then began 1 ms after the last had ended. All 20 lines were blind from then on, and one with no traffic did not alert. 0.5.0 judged them all.

**Cause.** Any gap, however short, was taken for a restart.

**Fix.** A gap under 50 ms is none.

**Test.** `TestDeltasThatStartAMomentLateAreCounted`.

**Cost.** A sender that once followed on, and now leaves longer gaps, still looks like one that keeps restarting. Its writes are told so, and its lines are blind until the collector restarts.
