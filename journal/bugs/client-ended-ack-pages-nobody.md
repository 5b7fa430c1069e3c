# The end of an acknowledgement paged nobody

**Found by** the tester of the clients.

**How it showed.** An acknowledged port outage spread to a region. The pager heard nothing until the repeat interval.

**Cause.** Only the silence was lifted. Alertmanager remembers the labels that it has notified.

**Fix.** The log counts the acknowledgements that end at the same severity, and the count is the label `page`. So the incident has a new alert. The one before fires on until the incident ends, as a warning that shares its receiver does, or the pager would hear "resolved". Silences match `page` too.

**Tests.** `TestAnAcknowledgementStopsThePagesUntilThereIsNews`, which used to check only that the silence was gone.

**Cost.** A new label, and a new kind of `Track`. The page waits for the group's `group_interval`, so the manual's route now sets 10 s.
