# An escalated incident must not look resolved

**Problem.** Severity is a label, so an escalation ends one alert and starts another. With one receiver for both, they share a group.
An acknowledgement silenced the critical alert, the ended warning was all that was left, and Alertmanager 0.25 sent "resolved" with the lines still down.
`TestARealAlertmanagerResolvesNoPartOfAnEscalatedIncidentBeforeItsEnd` showed it.

**Options.** Only the last was built. The others fail by how Alertmanager flushes groups.

1. Silence both severities. Where the warning has a receiver of its own, an acknowledgement within one `group_interval` swallows its end, and its ticket stays open.
2. Stop sending the warning's end again. The first copy still waits in the group for up to a `group_interval`, which is when people acknowledge.
3. Keep every warning firing until its incident ends. This is the simplest, but with the documented routing each ticket would then repeat beside its page.
4. Keep the warning firing only where Alertmanager lists a receiver that both alerts share, and silence both there. Send its end only to a peer that shows it.

**Chosen: 4.** It needs no memory, so a new leader does the same, and the documented routing behaves as before.
Behind a proxy that allows no listing the warning simply ends. No silence can be made there either.
