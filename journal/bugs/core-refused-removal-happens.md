# A refused removal was carried out

Found by the tester of the core.

**How it showed.** With the leader frozen at the wrong moment, a removal got 412 or 503, and the aggregator was gone, sometimes without its revocation.

**Cause.** The next leader ran the guard again, and the first attempt's own turn had overtaken it.

**Fix.** The guard is passed once, by `BeginMemberChange`. Any leader then takes the step while that turn is the latest. A refusal after an attempt of unknown outcome is answered 504. The three steps are described in internal/aggregator/members.go.

**Test.** `TestARemovalThatMeetsAnElectionIsNotRefusedAndMade` moves the freeze through the whole request.

**On the way.** Revoking first was rejected: it silences a voter before the log has checked that a majority is left.

**Cost.** A new kind of command, at level 4, and one more barrier for each step.
