# Retiring a line turned its silenced time into faulty time

A tester found it by asking for one report before and after a retirement.

**How it showed.** 100 seconds under a silence by label became 93 faulty ones.

**Cause.** A retired line's labels are shelved, and one that returns takes them to a new id. The report asked for each id's present labels.

**Fix.** An id has the labels of the newest id of its name, shelved or not.

**Test.** `TestRetiringALineOrPuttingItBackChangesNoReportOfThePast`.

**Cost.** One look-up by name for each retired id, in a report on a period with silences by label. A line that is renamed was thought to lose that time still. It does not, since its labels are shelved after the new line has its claim: `TestRenamingALineChangesNoReportOfThePast`.
