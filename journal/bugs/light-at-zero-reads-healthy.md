# A receiver at 0 dBm lost its light and read healthy

**Found by** the third tester of the feeds, on real processes. In 0.5.0, OpenConfig's input power did not have it.

**How it showed.** The light fell from 0.0 to -12 dBm on a link that was up. The line read healthy, and its repair alerted.

**Cause.** A signal that has only been 0 is [taken for dark](dark-receiver-reads-zero.md), so its first other level is learnt. A reading of 0.1 only began its warm-up again.

**Fix.** One reading within 1 dB of 0 shows that the signal works there. So do 20 polls at exactly 0 in which all its line's links and probes are up. To call every such light lit would make a dark receiver's repair alert.
A line that also has an unused port is still a known issue, since nothing ties a light to one of the ports. With no link or probe, it is a limit.

**Test.** `TestALightThatHoversAtZeroIsNotDark`, `TestALightAtExactlyZeroIsLitIfItsLinkIsUp`, `TestKnownIssueAFallOfALightThatWasAlwaysExactlyZeroIsLearnt`, `TestLimitAFallFromExactlyZeroIsLearntWhereNoLinkIsUp`.

**Cost.** A module that reads 0 because it measures nothing alerts if it begins to measure while its link stays up. The lights of the `gpon` profile are left out, as no ONU works at 0 dBm.

**What failed.** Leaving unused ports out of the links that must be up did not pass the known issue's test. That showed a second cause: if a collector has no light below 0, zero is taken for the least value, and nothing under it is tested. So the fall is missed there even with all links up. That cause has [since been fixed](fall-from-zero-decibels-reads-healthy.md).
With both changed, it alerted in 50 of 50 windows. But so did an unused port's dark receiver once it was plugged in, which had alerted in none.
