# A collector's slow disk delayed its reports

**Found by** reading, after `TestAFaultDuringAnHeirsWarmUpInAWeakenedCommittee` had failed once in CI at a load near 200.

**How it showed.** The drill allows a tenth of its windows to need their late lists, and 16 of 144 did. Its own check showed that in each a collector had sent a report late.

**Cause.** At each new assignment, a collector wrote and synced `lines.txt` in the loop that sends its reports. A disk that hung would have silenced it.
That makes reports late in this drill, but it is not proven to be all that happened: the aggregators' logs show stalls of 2 s too.

**Fix.** The file is written apart from that loop.

**Test.** `TestTheListOfLinesIsWrittenApartFromTheReports`. With the drill's syncs delayed by 0.7 s and by 1.5 s, 6 and 2 windows needed their late lists before, and none now. The failure itself did not come back.

**Cost.** None.
