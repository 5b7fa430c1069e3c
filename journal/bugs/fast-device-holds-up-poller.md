# One fast device hides its poller's faults in an outage

**Found by** the tester of [another fix](guessed-clock-drops-a-change.md), which brought it back. It ran on real processes.

**How it showed.** Collectors with true clocks restarted in an outage. One device dated a state an hour ahead, and its poller, which kept its writes in order, was stuck until the outage ended. Another line's 10 dead windows were never recorded, and that line alerted for one window after its repair. Before that fix, all 10 were recorded. 0.5.0 loses them too.

**Cause.** While the time is guessed, a write with an early change gets 503.

**Open.** The fix stays, since without it a link that is still down can stay blind for good. No other was tried. The collector could keep the early change itself until its time is confirmed.

**Test.** `TestKnownIssueAFastDeviceHoldsUpItsPollerWhileTheTimeIsGuessed`.
