# A long backlog's lists ended as a committee began to return

**Found by** `TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow`, which failed in 2 of 8 runs while it was being made cheaper. The speed-up was the first suspect. But with 1,200 windows, and one member back a minute before the rest, the build before it failed too, at 2 of 8 times of return.

**How it showed.** Up to hundreds of deferred lists ended without a committee's faults, seconds after its first member came back. A list should wait a minute after a committee's last new report. Nothing was lost: all 1,551 such lists had the faults in their addenda.

**Cause.** The leader notes a committee's return when a window's turn gets an answer that its earlier turns had not. A parked window had forgotten those turns, so its one answer looked old. If no window that was not parked had a turn first, the list ended.

**Fix.** A parked window remembers that its last turn met silence, and then takes any answer as new. Keeping the seats that had answered would be exact, but costs a word for each committee of each parked window.

**Test.** `TestAParkedListWaitsAMinuteForTheRestOfACommitteeThatHasBegunToReturn`. The simulated cluster's scene failed at 2 of 12 times of return before, and at none after.

**On real processes.** Three voters were down for seven minutes, at windows of 0.4 s, with one committee cut off and one of its lines dead. A member returned 97 s after the voters, and the rest 50 s later.
162cce8b ended 492 of 1,049 lists without the fault, which went to their addenda. With the fix, all 1,049 were complete, and so were all 1,099 of a run with other times.
When the rest stayed away for 135 s, the lists ended 75 to 105 s after the first member's return, and every addendum had the fault. Each is one run.
