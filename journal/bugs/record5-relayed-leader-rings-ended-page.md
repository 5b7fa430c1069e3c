# A leader that had to relay rang pages that had ended

Found by a tester, as the case `record5-relayed-leader-rings-ended-page`. 0.7.0 has it too.

**How it showed.** Pages were acknowledged within seconds, and ended. Then the leader alone was cut off from one of two Alertmanagers, and they rang again.

**Cause.** So short a page often has one witness. The leader struck that out as soon as its own path failed, though a peer's path found the same run a second later.

**Fix.** While a path is missing, a run that has stopped answering is waited for for 5 s. The wait is each run's own, so another Alertmanager that comes and goes cannot prolong it. A wait of 15 s failed `TestAWitnessThatHasEndedAPageCannotEndItsRepeat`, by its delay.

**Test.** `TestALeaderThatMustTurnToAPeerForAPagesOnlyWitnessRingsNothingAgain` fails without it.

**Cost.** With several Alertmanagers, if a page's only witness has just died, its end goes through another up to 20 s later than it did. A loan that takes over 5 s can still ring.
