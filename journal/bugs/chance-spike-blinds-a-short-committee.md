# A chance spike failed a drill whose committee was one short

**Found by** the full CI.

**How it showed.** `TestASeatWaitsForItsNewCollector` failed once. A healthy line was blind in one window, while a member was revoked. One of the other two had no verdict on it.

**Cause.** The drill's samples follow the window's number. In window 8997526524 and the one before, line-174's delay was a quarter or more over its usual level for ten samples.
With the samples shifted so that this falls after the revocation, the drill failed in the same way in 1 of 7 alignments.
Of 11 detectors that began 150 to 440 windows earlier, one gave the spike a p-value of 7.6e-8, which is an alert, and the rest 1e-7 to 4.7e-6. That one would not call the line healthy in the next window, as after any alert.

**Wrong guess.** That the new member was still checking the line against its anchor. A trace shows that it had finished.

**Fix.** None. A valid test gives such a p-value once in ten million tries, and a fault that pauses gives the same samples. The manual's table of blind lines now has the case.
The drill is unchanged: an excuse would loosen it, and a fixed first window would choose its seed.

**Test.** A replay of 12 million further line-windows of the drill's samples had no alert and no blind line. The drill has about 10,000 while its committee is short.

**Cost.** None.
