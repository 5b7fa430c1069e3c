# An interface that was added in a restart took another's baseline

Found by the tester of the lines. The release 4fb5333 had it too. It is open.

**How it showed.** A line's only link, `wan0`, was down. The collectors restarted, with pollers that now sent `lan0` first. The line read healthy for good, and its incident resolved.
So did one with weak light, and a healthy line whose `lan0` was weaker alerted.

**Cause.** Which series fed a metric was saved only if it had a rival. Any other baseline went to whichever series came first after a start.

**What failed.** The series was also saved if its labels named an interface or a direction. After a start, another had to come twice without it.
That mended the case on real processes, but the tester of the fix showed worse, so it was undone:

- A direction that was spelt anew in a restart warmed up on its fault (`TestADirectionThatIsSpeltAnewInARestartKeepsItsFault`).
- A line stayed blind if the first series to come after the start never came again.
- The fault was still lost with only `ifIndex` beside a `job`, or if the old interface came four polls late.

**Test.** `TestKnownIssueAnInterfaceThatIsAddedInARestartCanTakeAnothersFault`.

**In a move.** A hand-over or a reserve gives a line's only series no labels, so a new collector goes by the order too: `TestKnownIssueAnInterfaceThatOnlyNewCollectorsAreSentCanTakeAnothersFault`.
The tester showed that on real processes, with successors whose pollers sent one more interface, and with disks that were lost 15 windows after it was added.

**What failed there.** The hand-over named an only series by its interface, as it does one of several. That needs no new field, and the link that was down alerted.
But the heir then took the line for one with several interfaces. If its only one was renamed later, the line was blind for good, where it had alerted and recovered.
An heir whose poller spelt the name otherwise, or left it out, was blind for 15 windows of the fault. So it was not kept.
An heir cannot tell a renamed interface from an added one until the old name has failed to come, which is the wait that failed in a restart.
