# A line whose light has stopped reads healthy after a move

**Found by** the tester of the fixes of verdicts, on a cluster whose three collectors were replaced. The build from before those fixes has it too.

**How it showed.** A line's light stopped while its link stayed up. It was blind until the successors had most seats, and then healthy. Across a restart it stays blind.

**Cause.** A light is missed only once the collector has seen that it comes in every poll. A successor that never had a sample of it does not know that.

**Fix.** None was tried, for lack of time. It is **open**. Awaiting every anchored light would blind lines whose pollers send only changes, so the anchor would have to say which are polled.

**Test.** `TestKnownIssueALineWhoseLightHasStoppedReadsHealthyAfterAMove`.
