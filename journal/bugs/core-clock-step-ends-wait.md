# A clock step of 2 s ended the wait for a committee that was cut off

**Found by** a new tester of the core, on real processes. 0.7.0 has it too.

**How it showed.** A committee was cut off for over a horizon, and all voters' clocks were stepped 1.8 s ahead. Its windows' addenda ended empty, and a clear fault was lost.

**Cause.** The end of the last outage is the cluster's time less an uptime, so a step moves it. A move of 1.5 to 3 s passed for a new outage's end, which replaced the time of the last silence with that old one. A new leader also dropped that time if the clock had just been set back.

**Fix.** The time of the last silence never goes back, except to the present.

**Test.** `TestNoStepOfTheClocksEndsTheWaitForASilentCommittee`, with 200 random runs of steps and elections. It failed before.

**Cost.** None.
