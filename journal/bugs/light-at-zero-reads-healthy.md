# A receiver at 0 dBm lost its light and read healthy

**Found by** the third tester of the feeds, on real processes. In 0.5.0, OpenConfig's input power did not have it.

**How it showed.** The light fell from 0.0 to -12 dBm on a link that was up. The line read healthy, and its repair alerted.

**Cause.** A signal that has only been 0 is [taken for dark](dark-receiver-reads-zero.md), so its first other level is learnt. A reading of 0.1 only began its warm-up again.

**Fix.** One reading within 1 dB of 0 shows that the signal works there. A light that has never read anything but exactly 0 is still a known issue. To call all those lit would make a dark receiver's repair alert.

**Test.** `TestALightThatHoversAtZeroIsNotDark`, `TestKnownIssueAFallOfALightThatWasAlwaysExactlyZeroIsLearnt`.

**Cost.** None known.
