# A lag of five minutes dropped every prompt sample

Found by the tester of the collector.

**How it showed.** All samples were `early`, and all lines blind.

**Cause.** "Five minutes ahead" was measured from the last closed window, which is a whole lag behind.

**Fix.** `Detector.Open` is told the lag. The bound on open windows grows with it too.

**Test.** `TestPromptSamplesAreTakenWhateverTheLag`.

**Cost.** Samples wait in memory for the whole lag, at 16 bytes each. Past 33 million they are refused as `overflow`.
