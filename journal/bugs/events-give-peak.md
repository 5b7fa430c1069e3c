# Events gave an incident's peak as its size

**Found by** a tester of the console.

**How it showed.** An incident of 604 lines spread, and its events said "730 lines faulty".

**Cause.** Events used the title for ended incidents.

**Fix.** They give the present size while there are lines.

**Test.** `TestAnEventGivesTheIncidentsPresentSize`.

**Cost.** None.
