# A line that is retired and put back during a cut loses alerts

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** A dead line was only blind in the last 16 windows of the cut, and their lists or addenda said `complete`.

**Cause.** A line that is put back gets a new id, and aggregators matched an earlier list by id. The newest reports are sent before the collector has its new list, and the first report stands.

**Fix.** Aggregators match by name the lines that only one of the two lists has. That also serves JSON reporters and older collectors. Holding every report for the new list would have slowed each return after any edit. A line that comes back in another committee is new to that one, and is blind until it has been told of the line.

**Test.** `TestALineThatIsRetiredAndPutBackDuringACutLosesNoAlert`. `TestKnownIssueALineThatReturnsToAnotherCommitteeDuringACutLosesAlerts` shows what is left, for which nothing was tried. Placement would have to give a line back to its last committee.

**Cost.** A merger asks its voter for those names, if a report has missed both a retirement and an addition.
