# A clock that was fast at the start kept dead links blind

**Found by** a tester, on real processes. In 0.5.0 such a link reads healthy.

**How it showed.** Collectors restarted with clocks an hour fast. Each link whose change of state was read late from Kafka stayed blind, also after the clocks were set.

**Cause.** Old states wait until their partition has been read after the moment at which it was found. That moment was noted by the fast clock.

**Fix.** When the time goes back, each partition counts as just found, and the search starts afresh.

**Test.** `TestNoChangeInAStreamIsLostToAWrongGuessAtTheTime`, which failed without it.

**Cost.** None.
