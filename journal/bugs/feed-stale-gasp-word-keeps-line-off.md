# A stale dying gasp kept a working line off

**Found by** a tester, as `feed-stale-gasp-word-keeps-line-off`. It was in no release.

**How it showed.** A poller repeated each line's last alarm as a word. The lines were off for good, and a fall of 11 dB never alerted.

**Cause.** Only a probe or a link could belie the word, and nothing could if its state had once had another value.

**Fix.** A signal or traffic that keeps moving belies it too. A state that has had another value gets one more poll, and no longer.

**Test.** `TestAWordForALossOfPowerHidesNoFaultOfALineThatGoesOnWorking`.

**Cost.** While the stale word is sent, its line can alert but is otherwise blind, until its healthy codes are declared.
