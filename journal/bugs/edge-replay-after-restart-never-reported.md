# What a poller replayed at a start was never reported

Found by the tester of the collector.

**How it showed.** An outage in the replayed samples was counted as `taken`, and raised no alert.

**Cause.** Until its first close the detector did not know the time. It filed old samples under windows that nobody would report.

**Fix.** The collector calls `Detector.Open` before it takes any sample.

**Test.** `TestWhatIsReplayedAtAStartCountsInTheFirstWindow`.

**Cost.** Samples over a minute late are now dropped at a start too, as the manual says.
