# A line that had aged alerted on after a repair

**Found by** a tester with `detect`. Light aged by 4.3 dB and read healthy for a month. It then lost 4 dB more, was fully repaired, and alerted for good. [An earlier fix of the same day](easing-decay-stops-alerting.md) caused it, so 0.7.0 does not have it.

**Cause.** When a decay alerts, `rewindDecay` puts its baseline back, but only within the range of levels of the last few days. That range faded only while the baseline learnt, and one that is held back at 4 dB learns nothing. So it went back to its level from before the ageing.

**Fix.** `fadeAgedRange` lets the range fade while a signal's baseline is held back, once it has been away from its home for four days. No format changed.

**Test.** `TestALineThatAgedPastItsTetherIsHealthyOnceADecayIsRepaired` is seeded and random, and fails without it. The case and its control pass.

| the tester's sweep, against the build before | better | worse |
| --- | --- | --- |
| 80 aged lines with a later fault | 12 | 0 |
| 80 aged lines with a nightly dip | 6 | 3 |
| 268 decays that stay, or come twice | 0 | 0 |

**Cost.** Those three had aged by 4 dB or more, and dip by 3 or 4 more. They alert each night in every build, and now for 15 to 128 hours more in 20 days. The same three shapes, run apart from that sweep, alerted for no longer than in 0.7.0.
A healthy window has one more comparison, which was not timed.

## What failed

| attempt | why it was left out |
| --- | --- |
| Note the range in every window that is held back | That also widens it, so a quick decay's repair counted as whole with 2.5 dB left. |
| Only fade it, but from the first such window | It changed decays of a day too. Of 134, ten read healthy for longer, and one that came twice never alerted again. |

## Left

- `TestKnownIssueALineThatHasJustAgedAlertsOnAfterADecayIsRepaired`. Ageing that ended two days before the fault can still do this, and what ended seven days before did not. A line that had aged by 5 dB can do so at any time, as it could before the earlier fix.
- `TestKnownIssueADecayThatManyLinesShareCanReadHealthy`, from the same tester, and not traced. With 24 of 60 lines 7 dB down, in milliwatts, some read healthy for 5 to 100 hours on three seeds of four, exactly as in 0.7.0. With 24 of 240, on one seed, none did. In a sweep where a third of the lines decay, the earlier fix made 25 of 134 read healthy for longer, and 4 for less.
- `TestKnownIssueARepairThatLeavesAboutAToleranceFlapsBetweenAlertingAndBlind`, from that tester too. It showed after decays of an hour, and not of 4 or 16. In 0.7.0 it follows one of 12 dB. Since the earlier fix, one of 7 dB is enough.
