# A page never resolved, if its incident shrank into an older silence while Alertmanager restarted

**Found by** the tester of pages.

**How it showed.** One port was silenced, and two failed. The second was repaired while Alertmanager restarted. The pager's page stayed open for good.

**Cause.** An incident under a silence older than itself was taken never to have fired, so it had no end to send.

**Fix.** An incident that comes under such a silence after its first five windows counts as silenced from then on, and so has an end.

**Test.** `TestAnIncidentThatShrinksIntoAnOlderSilenceEndsAtARestartedAlertmanager`.

**Cost.** If incidents lag by over five windows, Alertmanager can be sent the end of an alert that never fired.
