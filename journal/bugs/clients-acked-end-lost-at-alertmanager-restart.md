# An acknowledged incident's end was muted by its own silence

**Found by** the tester of the clients.

**How it showed.** An acknowledged incident ended just after Alertmanager restarted, and the pager never got "resolved". If it was an outage of the cluster, the next outage paged nobody, since Alertmanager took it for the same one.

**Cause.** The end is sent before the silence is lifted, so that the alert cannot page once more. An Alertmanager with no group for the alert comes to it at once, and drops it as silenced.

**Fix.** An end is sent again once the silence that covered it is lifted.

**Test.** `TestAnEndIsSentOnceItsSilenceCannotMuteIt`.

**Cost.** One more request for each acknowledged incident.
