# A warning never ended if Alertmanager restarted at its escalation

**Found by** the tester of the clients.

**How it showed.** The page came, but the ticket's receiver never got "resolved".

**Cause.** A warning's end was sent only if Alertmanager listed the warning. One that restarts forgets its alerts, but not whom it notified.

**Fix.** An end that is not listed is sent once too. An Alertmanager that has started in the last 15 minutes gets those of the last 4 hours, which also mends an end that was missed for long. Where the end could read as that of an acknowledged incident, it waits for the incident's own.

**Tests.** `TestARestartedAlertmanagerIsToldOfTheEndsThatItMissed`, after 10 s and after 30 minutes.
