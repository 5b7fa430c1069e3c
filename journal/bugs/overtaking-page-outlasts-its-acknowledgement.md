# A page that overtook a slow list rang on after its acknowledgement

**Found by** running all the earlier cases: `client-slow-alertmanager-ignores-ack` showed again. The speed work on a storm's pages had caused it.

**How it showed.** Each of Alertmanager's answers took 1.2 s. A page that was acknowledged at once fired for 20 s more, and rang again.

**Cause.** A page may now be sent while a list is awaited. The next round counted it as taken only if it was still firing. With no witness, it had to fire for 15 s before it could end.

**Fix.** A run has taken whatever it was sent while that was firing, in any round.

**Test.** `TestAnAcknowledgementEndsAPageSoonWheneverThatReachedASlowAlertmanager` tries 29 moments, of which one failed. The case passes.

**Cost.** None is known.
