# A state that had been polled stopped holding

**Found by** a tester, as `ops4-on-change-state-stops-holding`.

**How it showed.** A state that was declared `on_change` came with every poll, and then only on change. Its line went blind. If its value had changed when it was sent again, it went blind again three polls later.

**Cause.** Eight repeats on a beat show that a state is polled, and a change after its stop left that count as it was.

**Fix.** Any sample after such a stop makes it hold, until it has shown its beat again. A relay does the same.

**Test.** `TestAStateThatWasPolledHoldsOnceItIsSentAfterItsStop`.

**What is left.** The first blindness stays, so the case still shows. Those samples are also a dead poller's, whose last "up" would hide every later cut. The manual now says so.
