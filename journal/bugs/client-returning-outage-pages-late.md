# An outage that returned was paged minutes late

**Found by** the tester of the clients.

**How it showed.** A port died again 45 s after its "resolved". The page came 255 s later.

**Cause.** An end was sent every 15 s for 15 minutes. That kept its group alive in Alertmanager, and the returning alert waited for the group's next turn.

**Fix.** An end is sent once, and again only if Alertmanager still lists the alert or has restarted. The manual's route also has a short `group_interval`.

**Tests.** `TestAnEndIsSentOnceUnlessAlertmanagerRestarts`.

**Left.** A new leader sends the ends of the last 15 minutes once more. Alertmanager 0.25 drops an empty group within 30 s.
