# A dark receiver that reported 0 read healthy

**Found by** a tester of the metrics.

**How it showed.** A fall from -18 dBm to exactly 0 ended the fault. The 0 became the baseline, so the repair alerted.

**Cause.** 0 lay on the good side of the level, so it passed for an improvement. So did 0 for an attenuation or a modem's transmit power. The code for no light, -40, was also compared without the metric's scale: -4.0 dBmV was dark, and -4000 hundredths was not.

**Fix.** A jump to exactly 0 from a signal far on the bad side is a missing reading, also against an anchor. A signal whose other readings come near 0 keeps it as a level. No light is -40 dBm in any unit.

**Test.** `TestASignalThatReadsZeroIsDarkAndNoBetter`, `TestAReceiverThatBeginsDarkIsBlindAndItsRepairIsNoFault`, `TestADarkReceiverDoesNotFitItsAnchor`, `TestAPowerMayImproveToZero`.

**Cost.** A noiseless signal that really jumps to exactly 0 alerts, unless it is `signed` or in dBmV.
