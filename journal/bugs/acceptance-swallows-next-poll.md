# At slow polls, an acceptance swallowed a new fault

**Found by** the tester of the collectors.

**How it showed.** A change of speed was accepted. The margin fell before the next poll, and never alerted.

**Cause.** The acceptance waited for the next poll of every series.

**Fix.** It does not wait for one that has been seen well since the accepted change began to alert.

**Test.** `TestAnAcceptanceBetweenSlowPollsCoversNoNewFault`.

**Cost.** None.
