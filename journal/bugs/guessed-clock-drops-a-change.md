# A wrong clock at a start drops a change of state

**Found by** a tester of the [start without a cluster](../start-without-a-cluster.md), which caused it.

**How it showed.** Collectors started 10 s before they could reach the cluster. A link went down meanwhile, and said so once. With clocks 10 minutes ahead, or 5.5 minutes behind, the line stayed blind.

**Cause.** Behind, the change was refused as early with 400, so its poller dropped it. 0.5.0 had answered 503. Ahead, it was tested at a future time, and a held state was repeated only after its last test. A change that had yet to be tested when the time went back was passed over, so in a unit test the line read healthy. A restore that sets the time back had the same effects.

**Fix.** While the time is guessed, an early change gets 503. When the time goes back, a state's newest value holds and is tested at once.

**Test.** `TestAChangeThatIsEarlyByAGuessedTimeCountsOnceTheTimeIsKnown`, `TestAStateThatIsSentOnChangeHoldsWhenTheTimeIsSetBack`, `TestAChangeThatIsTestedByATimeThatIsAheadGoesOnAlerting`.

**Cost.** A device whose clock is over 5 minutes fast could hold up its poller, so the 503 [was replaced](fast-device-holds-up-poller.md).
