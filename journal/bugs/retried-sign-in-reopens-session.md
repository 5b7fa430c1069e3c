# A retried sign-in reopened an ended session

**Found by** a model that read the code.

**How it showed.** A sign-in was committed, but its answer was lost. An operator ended the session, and the aggregator's next attempt opened it again.

**Cause.** Each attempt took a new position in the log, so the guard against overtaken commands always passed.

**Fix.** Once an attempt's outcome is unknown, the rest keep its position. If one is then overtaken, the state says whether the session is open. The event stream now also checks its token after it reads a page, and not before.

**Test.** `TestARetriedSignInReopensNoEndedSession`.

**Cost.** A person must sign in again if an election loses their attempt just as somebody else signs out.
