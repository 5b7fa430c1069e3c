# Signals that flapped to 0 dB in their warm-up hid other lines' faults

**Found by** the tester of the fixes of verdicts, with `quorvet detect`. It came from [the fix for a fall from 0 dBm](fall-from-zero-decibels-reads-healthy.md), and was in no release.

**How it showed.** On 20 of 100 lines, an SNR of 12 dB kept dropping to 0 for 35 polls. Sixteen of them had alerted, in 8,754 windows, and now none did. A fault on any line needed about 164 polls. With 10 such lines nothing changed.

**Cause.** Four lines had learnt a level between 0 and 12 dB. They were no longer taken for mostly zero, so their outages taught the metric that healthy lines have long bursts.

**Fix.** Only a signal whose level and noise are within the tolerance of 0 dB is tested for a fall under zero. All 8,754 alerts are back.

**Test.** `TestSignalsThatFlapToZeroInTheirWarmUpDeafenNoOtherLine`.

**Cost.** None known.
