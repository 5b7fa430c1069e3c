# One fast device hides its poller's faults in an outage

**Found by** the tester of [another fix](guessed-clock-drops-a-change.md), which brought it back. It ran on real processes.

**How it showed.** Collectors with true clocks restarted in an outage. One device dated a state an hour ahead, and its poller, which kept its writes in order, was stuck until the outage ended. Another line's 10 dead windows were never recorded, and that line alerted for one window after its repair. Before that fix, all 10 were recorded. 0.5.0 loses them too.

**Cause.** While the time is guessed, a write with an early change gets 503.

**Fix.** The write gets the 400 that it would at any other time. The collector holds the last two early changes of each series in its state log, and takes them again once the time is known. A later sample of the series takes their place.

**Test.** `TestAFastDeviceHoldsUpNoPollerWhileTheTimeIsGuessed`, `TestAChangeThatIsEarlyByAGuessedTimeCountsOnceTheTimeIsKnown`. The second replaces a test that asked for the 503.

**Cost.** A new kind of row in `data/states`. Beyond 65,536 such series, a write still gets 503.
