# A test could end in the middle of its own slow commit

**Found by** a full run of CI. It then failed about one run in twenty.

**How it showed.** `TestAPageGoesOutWhileAcknowledgementsKeepComing` passed its check, and then panicked: a goroutine was still asleep when its simulated time ended.

**Cause.** The test was wrong. It slows each commit by 50 ms, with a sleep that nothing could end. The notifier commits again a minute after its start, which is just when the test returns.

**Fix.** That sleep ends with its context. Nothing that the test checks has changed, and somebody who did not write that read it first. It then passed 291 times side by side.

**Cost.** None.
