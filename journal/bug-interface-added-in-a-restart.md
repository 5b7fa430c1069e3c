# An interface that was added in a restart took another's baseline

Found by the tester of the lines. The release 4fb5333 had it too.

**How it showed.** A line's only link, `wan0`, was down. The collectors restarted, with pollers that now sent `lan0` first. The line read healthy for good, and its incident resolved.
So did one with weak light, and a healthy line whose `lan0` was weaker alerted.

**Cause.** Which series fed a metric was saved only if it had a rival. Any other baseline went to whichever series came first after a start.

**Fix.** It is also saved if its labels name an interface or a direction. After a start, any series of that part takes the place at once, as before.
Another must come twice without it, as a renamed interface does.

**Test.** `TestAnInterfaceThatIsAddedInARestartTakesNoOthersPlace`.

**Cost.** The collector's memo keeps its format, and grows by an entry for each such series. That is encoded under the collector's lock at each save, and was not timed.
An interface that is renamed during a restart is tested from its second poll.

**What is left.** A hand-over or a reserve gives a line's only series no labels, so a new collector still goes by the order: `TestKnownIssueAnInterfaceThatOnlyNewCollectorsAreSentCanTakeAnothersFault`.
The tester showed that on real processes, with successors whose pollers sent one more interface, and with disks that were lost 15 windows after it was added.
A fix needs a new field in both, and a new command level, and was not tried. Labels that name a probe's target are not saved, since a corrected address must keep its baseline.
