# Two silenced ports paged together

**Found by** the tester who followed up users' reports.

**How it showed.** Two ports were silenced one by one. They went down, became an incident of their node, and paged.

**Cause.** One silence had to cover the incident's scope.

**Fix.** An incident is silenced if each of its affected lines is covered by some silence, by the present inventory (`incident.Cover`).

**Tests.** `TestSilencesCoverAnIncidentTogether`, and the seeded `TestLinesPageIfAndOnlyIfTheyAreNotAllSilenced`.

**Cost.** While a silence is in force, reading an incident also reads its lines.
