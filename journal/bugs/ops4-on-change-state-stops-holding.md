# A state that had been polled stopped holding

**Found by** a tester, as `ops4-on-change-state-stops-holding`.

**How it showed.** A state that was declared `on_change` came with every poll, and then only on change. Its line went blind. If its value had changed when it was sent again, it went blind again three polls later.

**Cause.** Eight repeats on a beat show that a state is polled, and a change after its stop left that count as it was.

**Fix.** A changed value after such a stop makes it hold, until it is repeated on its old beat. A relay does the same.
At first any sample did. A poller that came back for a few polls and then died left its line healthy for good, as a tester showed (`v3f-stopped-state-poll-reads-healthy`; `TestAPolledStateThatFaltersBeforeItStopsIsBlind`).

**Test.** `TestAStateThatWasPolledHoldsOnceItIsSentAfterItsStop`.

**What is left.** The first blindness stays, so the case still shows. Those samples are also a dead poller's, whose last "up" would hide every later cut. The manual now says so.
