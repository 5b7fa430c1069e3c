# Faults in a warm-up were learnt as noise

**Found by** the project's own tests, as a known issue.

**How it showed.** After short falls on a tenth of the new lines, a fall of 8 dB on another read healthy for 15 windows. Loss that began in the 17th window read healthy for 23.

**Cause.** A fall that the warm-up had set aside came back while the test was too young to find it, and taught the tails. And a lossy line was judged only by its samples that had left quarantine, in which its loss had just begun.

**Fix.** A series with a fault in its warm-up teaches nothing until it has been well for 16 windows. Samples in quarantine also count in calling a line lossy.
Doubling the time in which such falls are set aside was tried too. It only moved the bug to falls that begin in the 42nd window, so falls that begin at or after the end of the warm-up stay a known issue.

**Test.** `TestFaultsThatComeAndGoInTheWarmUpDeafenNoOtherLine` and `TestLossThatBeginsInTheWarmUpIsFoundAboutAsSoon`.

**Cost.** One byte for each series, which is not saved. With this and [the rule for first bursts](first-burst-alerts.md), `audit/trial --seed 81303` has the same blind verdicts and no more small p-values on healthy lines.
