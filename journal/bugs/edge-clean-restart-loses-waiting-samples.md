# A clean restart lost confirmed samples

Found by the tester of the collector.

**How it showed.** A poll said that a link was down, and the collectors were restarted before its window closed. The line read healthy until its verdict lapsed.

**Cause.** No save held the waiting samples. A stop during a save skipped the last save, and a write could be confirmed after it.

**Fix.** The last save holds the waiting samples, at the end of the baselines. If their window passed meanwhile, they count in the first open one, as delayed samples do. A write that ends after that save has begun gets 503.

**Test.** `TestSamplesThatWaitAtACleanStopAreTested`.

**On the way.** Putting them in every save had a window reported a second time after a power cut, so a repaired line alerted again.

**Cost.** A larger last save, in proportion to the lag. A crash still loses waiting samples. Those over a minute old at the start are tested, but a brief fault in them is not reported: their windows are blind.
