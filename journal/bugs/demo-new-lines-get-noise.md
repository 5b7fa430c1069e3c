# The demo's new lines made its collectors send invalid reports

Found by [the third test at full size](../size-third-test.md). One calm window lacked 32 clear faults, and a collector logged that its report was refused.

**Cause.** The simulated world gives no data for lines that were added later, but also drew noise for them. They share one id, so in a rare window many reports listed a line both ways.

**Fix.** They get no noise. **Test.** `TestLinesThatWereAddedLaterGetNoNoise`. A [replay and another run](../size-fixes-tested.md) bear this out.
