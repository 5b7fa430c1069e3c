# A blip that spoilt a train of pings was a clear fault

Found by the tester of the collector.

**How it showed.** Ten pings 20 ms apart were lost in a quarter of a second, and an incident opened.

**Cause.** The chance that a burst goes on was taken from the mean time between samples.

**Fix.** A sample that follows another much sooner than the mean is weighed by the train's spacing. A train of delays counts as one sample, its median.

**Test.** `TestABlipThatSpoilsATrainOfPingsIsNoFault`.

**Cost.** With one train a window, a dead line is clear after up to eight windows. No valid test is much quicker, since each train is one draw.
