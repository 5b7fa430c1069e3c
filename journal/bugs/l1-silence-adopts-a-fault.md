# A level after a silence became the baseline (L1)

Found by the code reviewer.

**How it showed.** A fall from 30 dB to 24 across 25 silent windows read as healthy in 200 windows of 200.

**Cause.** That of [the fault after a gap](edge-fault-after-gap-reads-healthy.md).

**Fix.** The same.

**Test.** `TestAFaultThatBeginsInAGapAlerts`.

**Cost.** The same.
