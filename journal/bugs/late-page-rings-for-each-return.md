# A late page rang once for each return of its incident

**Found by** a tester of the paging fixes, with a real Alertmanager. No release had it.

**How it showed.** A port failed twice while Alertmanager was away. It rang afterwards, although it had been acknowledged.

**Cause.** An unsent page was judged only at its end, and never again.

**Fix.** It is dropped whenever its incident is acknowledged, or comes back with a newer page.

**Test.** `TestAnIncidentThatKeptReturningHasOneLatePageUnlessSomeoneKnows`.

**Cost.** None.
