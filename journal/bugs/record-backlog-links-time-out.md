# Links that time out end a backlog

**Found by** the tester of the record. **It is open.**

**How it showed.** Five collectors had 48 kbit/s each. After an outage of 200 s in a storm, 12,092 to 29,656 of 43,600 clear faults were lost, in four runs of four. Their lines were named blind.

**Cause.** Each new link is sent the whole backlog, so several share the uplink. One times out, and the next begins again with the oldest report. After 5 s with nothing new, the collectors no longer count as gaining.

**The attempt.** With [the wait for returning collectors](slow-return-loses-backlog.md), the tester's script lost nothing in six runs, at 48 and 36 kbit/s. But one run of the old build beside them lost nothing either, so that shows no fix.
Letting a gaining collector pause for two windows, up to 20 s, passes the test below. It was left out, since real processes showed no difference, and it holds every set that long when a committee stops gaining.

**Test.** `TestKnownIssueALullOnSlowLinksEndsABacklog`.
