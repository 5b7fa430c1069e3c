# A new collector took harmless bursts of loss for faults (K13)

Found by the project's own trials.

**How it showed.** In its first minute, before it had learnt them.

**Cause.** The stated bursts are a quarter of a second.

**Fix.** With 100 lines or more it withholds such verdicts for up to 6 windows. The drills' healthy windows at 1e-9 went from 6 to none. 
These are the alerts of 40 new collectors in 100 windows, where every line has a burst of 4 s once in 500 s:

| lines | no wait | a wait once two lines have had a burst | a wait of 6 windows |
| --- | --- | --- | --- |
| 10 | 76 | 76 | 54 |
| 50 | 59 | 58 | 2 |
| 99 | 54 | 49 | 0 |

A wait from 50 lines was tried, and undone. In `TestCrashesHideNoFaultAndBlindNoLineForGood`, with 60 lines, a line that died after a wipe then read as healthy for ten windows.
The likely cause is that real faults during the wait were learnt as usual bursts. So it is still open under 100 lines. The false alerts are a collector's first long bursts, and nine lost probes are also all that a dead line has shown by then.
Ten lines need about seven minutes to show their bursts. Such lines are not healthy by the stated law, and stating `burst` makes them so.

Larger collectors have that weakness too. With 120 lines, a poll in 5 s, and six lines that lost 30% at first, a line that died five minutes later read as healthy for up to 27 windows. Loss that would have alerted but for the wait now teaches nothing, which makes it 1: `TestLossThatIsWithheldTeachesNoBursts`.
With 1,000 lines and a poll in 10 s it is 16, for the usual 3, with or without the wait. Those lines have yet to alert when their bursts are learnt. That has [its own fix](early-loss-excuses-dead-lines.md).

The wait was then tried again for all sizes. It no longer hides a dead line, but withheld bursts no longer teach either. The false alerts of 20 new collectors fell from 36 to 30 with 10 lines, and from 34 to 10 with 50.
That was not worth a minute's blindness for every dead line. Nothing better exists: until its burst ends, such a line has the samples of a dead one, and the collector has seen no burst end that could excuse it.

**Test.** `TestANewCollectorWithholdsLossUntilItKnowsTheUsualBursts`, `TestKnownIssueASmallNewCollectorTakesABurstOfLossForAFault`.

**Cost.** A line that dies in that minute is blind until it is over. It also [taught the wrong lesson](clients-early-outage-deafens.md) at first.
