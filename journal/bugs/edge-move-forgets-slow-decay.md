# A move ended the alert for a slow decay

Found by the tester of the collector.

**How it showed.** A line had lost 0.85 dB against a tolerance of 0.5. After a move it read healthy. With a first fix it was blind for good.

**Cause.** The level that was handed over had followed the decay. The test uses the anchor, which had not.

**Fix.** The hand-over gives the level that the test uses.

**Test.** `TestAnHeirKeepsASlowDecay`.

**Cost.** None.
